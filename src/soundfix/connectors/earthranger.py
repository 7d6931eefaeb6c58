"""Alerts and notices as EarthRanger events.

The event's id is made from the incident's, so any node can find it again and none can create it twice.
Whatever rangers have entered in it stays as they left it: see `earthranger_edits`.
"""

import hashlib
import time
import uuid
from typing import Any, TypeVar

import msgspec

from soundfix.cluster.files.settings import EarthRangerSettings
from soundfix.connectors.access import renewable_secret
from soundfix.connectors.alert import Alert, Area, Memo, Notice, Traits, Undelivered
from soundfix.connectors.earthranger_edits import Event, Wish, Written
from soundfix.connectors.http import EXTRA_SHOTS, Answer, HttpTool
from soundfix.formats.times import format_time
from soundfix.site.feed.incidents import Incident

_RETRACTED, _UNPLACED, _OVER = "RETRACTED: ", "POSITION WITHDRAWN: ", "OVER: "
_LOST = "RECORD LOST, MAY BE TRUE: "
_PRIORITY_RED, _PRIORITY_AMBER, _PRIORITY_GREY = 300, 200, 0
_OK, _NOT_FOUND = 200, 404
_HELD_UP_S = 1.0
# An edit, the putting back of the state that it changes, and the mending of a clash with a ranger in each.
_MAX_EDITS = 4


class _Found(msgspec.Struct):
    data: Event


class _Status(msgspec.Struct):
    code: int


class _Refusal(msgspec.Struct):
    status: _Status


_Envelope = TypeVar("_Envelope", _Found, _Refusal)


def event_id(incident: str) -> uuid.UUID:
    """Return the id of an incident's event. EarthRanger's routes take only ids that look like version 4."""
    return uuid.UUID(bytes=hashlib.sha256(f"soundfix/{incident}".encode()).digest()[:16], version=4)


class EarthRangerTool(HttpTool):
    """One EarthRanger site."""

    traits = Traits(last_write_wins=True, extra_shots=EXTRA_SHOTS)

    def __init__(self, settings: EarthRangerSettings) -> None:
        super().__init__(settings)
        self.address = settings.url.rstrip("/").removesuffix("/api/v1.0") + "/api/v1.0/activity/"
        self._token = renewable_secret(settings.token_file, "alerts.token_file")
        self._event_type = settings.event_type
        self._last_look_s = 0.0

    def can_show(self, incident: Incident) -> bool:
        """A shot that is not located yet is worth an event even with no place at all."""
        return incident.lat is not None or incident.status == "delayed"

    async def send(self, alert: Alert, memo: Memo) -> None:
        """Create the event, revise it, or resolve it as retracted."""
        wish = Wish(
            {} if alert.news == "retracted" else _facts(alert), _LOST if alert.is_lost else _RETRACTED
        )
        priority = _PRIORITY_GREY if alert.news == "test" else _PRIORITY_RED
        may_create = self.can_show(alert.incident) and not alert.no_news
        try:
            await self._reconcile(alert.incident.incident, wish, priority if may_create else None, memo)
        except Undelivered as error:
            error.refused &= not memo.note  # An earlier call than the refused one may have written.
            raise

    async def notify(self, notice: Notice, time_s: float, memo: Memo) -> None:
        """Create an event for a problem, or resolve it."""
        facts = {
            "title": notice.title,
            "time": format_time(notice.since),
            "location": _location(notice.bbox and Area.round(notice.bbox)),
            "event_details": {"kind": notice.topic, "link": notice.link},
        }
        await self._reconcile(notice.id, Wish({} if notice.over else facts, _OVER), _PRIORITY_AMBER, memo)

    async def _reconcile(self, name: str, wish: Wish, priority: int | None, memo: Memo) -> None:
        """Make an event as right as it may be made. With no priority, one that is missing is not created."""
        path = f"event/{event_id(name)}"
        found = await self._look(path)
        if found.status == _NOT_FOUND:
            await self._create(name, wish, priority, found, memo)
            return
        event = _event_in(found)
        written = _read(memo) if memo.note else Written.inherited(event, wish.closed_as)
        if memo.is_from_backup:
            written.catch_up(event, wish.closed_as)
        try:
            await self._revise(path, event, wish, written, memo)
        finally:
            memo.note = msgspec.msgpack.encode(written)

    async def _create(self, name: str, wish: Wish, priority: int | None, missing: Answer, memo: Memo) -> None:
        if priority is None or not wish.facts:
            # There is nothing to take back, unless the 404 is that of a proxy whose EarthRanger is down.
            _decode(missing, _Refusal)
            return
        written = _read(memo) if memo.note and not _read(memo).exists else Written()
        event = {"id": event_id(name), "event_type": self._event_type, "state": "new", "priority": priority}
        await self._write("POST", "events", event | wish.facts, None, written, memo)
        memo.note = msgspec.msgpack.encode(written)

    async def _revise(self, path: str, event: Event, wish: Wish, written: Written, memo: Memo) -> None:
        for _ in range(_MAX_EDITS + 1):
            written.observe(event)
            if not (changes := written.changes(event, wish)):
                break
            await self._write("PATCH", path, changes, event, written, memo)
            before, event = event, _event_in(await self._look(path))
            if "event_details" in changes:
                written.check_details(before, event)
        else:
            raise Undelivered("it does not keep what is written to an event")
        if text := _note_for(wish, written):
            await memo.store()
            (await self._ask("POST", f"{path}/notes", {"text": text})).check()
        written.says_closed, written.overwritten = not wish.facts, []

    async def _write(
        self, method: str, path: str, body: dict[str, Any], event: Event | None, written: Written, memo: Memo
    ) -> None:
        """The log knows each write before it is sent, so that no leader takes it for a ranger's."""
        digests = written.begin(body, event)
        memo.note = msgspec.msgpack.encode(written)
        await memo.store()
        (await self._ask(method, path, body)).check()
        written.acknowledged(digests)

    async def _look(self, path: str) -> Answer:
        """An answer that was held up, as by a pause of this node, may be out of date. It is asked again."""
        usual_s = self._last_look_s
        for _ in range(2):
            began_s = time.monotonic()
            answer = await self._ask("GET", f"{path}?include_updates=true")
            self._last_look_s = time.monotonic() - began_s
            if self._last_look_s < usual_s + _HELD_UP_S or answer.status != _OK:
                break
        return answer

    async def _ask(self, method: str, path: str, body: dict[str, Any] | None = None) -> Answer:
        headers = {"Authorization": f"Bearer {self._token()}"}
        data = None if body is None else msgspec.json.encode(body)
        return await self._call(method, self.address + path, headers, data)


def _read(memo: Memo) -> Written:
    return msgspec.msgpack.decode(memo.note, type=Written)


def _decode(answer: Answer, envelope: type[_Envelope]) -> _Envelope:
    try:
        return msgspec.json.decode(answer.body, type=envelope)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        raise Undelivered("its answer is not EarthRanger's: check `url`") from None


def _event_in(answer: Answer) -> Event:
    answer.check()
    return _decode(answer, _Found).data


def _note_for(wish: Wish, written: Written) -> str:
    """Return what rangers must learn and the event's fields cannot say, since those are theirs."""
    sentences = []
    if "title" in written.theirs and written.says_closed == bool(wish.facts):
        again = f"soundfix reports this again: {wish.facts.get('title')}."
        sentences.append(again if wish.facts else f"{wish.closed_as}soundfix no longer reports this.")
    if written.overwritten:
        fields = " and ".join(written.overwritten)
        sentences.append(
            f"An update by soundfix may have replaced a change to the {fields}. Please check it."
        )
    return " ".join(sentences)


def _location(area: Area | None) -> dict[str, float] | None:
    return area and {"latitude": area.lat, "longitude": area.lon}


def _facts(alert: Alert) -> dict[str, Any]:
    """EarthRanger silently drops details that the event type lacks, so the title holds the main ones too."""
    incident, area = alert.incident, alert.area
    assert incident.first_time is not None and incident.last_time is not None
    ellipse = area.ellipse if area else incident.ellipse
    is_withdrawn = incident.status == "located" and area is None
    return {
        "title": _UNPLACED + (incident.kind or "sound").capitalize() if is_withdrawn else alert.title,
        "time": format_time(incident.first_time),
        "location": _location(area),
        "event_details": {
            "incident": incident.incident,
            "kind": incident.kind,
            "events": incident.events,
            "last_heard": format_time(incident.last_time),
            "time_doubt": alert.time_doubt,
            "position": f"{area.lat:.5f}, {area.lon:.5f}" if area else "",
            "link": alert.link,
            **(msgspec.structs.asdict(ellipse) if ellipse else {}),
        },
    }
