"""Alerts as EarthRanger events.

The event's id is made from the incident's, so any node can find it again and none can create it twice.
Its state and priority are the rangers' once it exists: only a retraction, or the end of one, changes them.
"""

import hashlib
import math
import re
import time
import uuid
from datetime import datetime
from typing import Any, TypeVar

import msgspec

from soundfix.cluster.files.settings import EarthRangerSettings
from soundfix.connectors.access import renewable_secret
from soundfix.connectors.alert import Alert, Memo, Undelivered
from soundfix.connectors.http import Answer, HttpTool
from soundfix.formats.times import format_time

_RETRACTED, _UNPLACED = "RETRACTED: ", "POSITION WITHDRAWN: "
_PRIORITY_RED, _PRIORITY_GREY = 300, 0
_OK, _NOT_FOUND = 200, 404
_SAME_TIME_S = 1.0  # An event's time may come back without its fraction.
_HELD_UP_S = 1.0
_BRIEFLY = "?include_updates=false"


class _Event(msgspec.Struct):
    title: str | None = None
    state: str | None = None
    time: datetime | None = None
    location: dict[str, Any] | None = None
    event_details: dict[str, Any] | None = None


class _Found(msgspec.Struct):
    data: _Event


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

    needs_ties = True
    keeps_newest = False
    can_amend = True
    shown_for_s = math.inf

    def __init__(self, settings: EarthRangerSettings) -> None:
        super().__init__(settings)
        self.address = settings.url.rstrip("/").removesuffix("/api/v1.0") + "/api/v1.0/activity/"
        self._token = renewable_secret(settings.token_file, "alerts.token_file")
        self._event_type = settings.event_type
        self._memo = Memo()
        self._last_look_s = 0.0

    async def send(self, alert: Alert, memo: Memo | None = None) -> None:
        """Create the event, revise it, or resolve it as retracted."""
        name, memo = alert.incident.incident, memo or self._memo
        own_id = event_id(name)
        async with memo.turn(name):
            found = await self._look(f"event/{own_id}")
            if found.status != _NOT_FOUND:
                await self._revise(f"event/{own_id}", _event_in(found), alert, memo)
            elif alert.incident.lat is None or alert.only_check or alert.no_news:
                # There is nothing to take back, unless the 404 is that of a proxy whose EarthRanger is down.
                _decode(found, _Refusal)
            else:
                priority = _PRIORITY_GREY if alert.news == "test" else _PRIORITY_RED
                event = {"id": own_id, "event_type": self._event_type, "state": "new", "priority": priority}
                (await self._ask("POST", "events", event | _facts(alert))).check()
            memo.notes.pop(name, None)

    async def _revise(self, path: str, event: _Event, alert: Alert, memo: Memo) -> None:
        """EarthRanger makes a new event active when it is edited, as if a ranger had taken it up."""
        name = alert.incident.incident
        if note := memo.notes.get(name):
            # If the noted edit did not land, a ranger made the event active.
            if _has_landed(note, event):
                await self._put_state_back(path, event, memo)
            del memo.notes[name]
        if not (changes := _changes(alert, event)):
            return
        if stays_new := event.state == "new" and "state" not in changes:
            memo.notes[name] = _note(event, changes)
            await memo.store()
        await self._edit(path, changes, memo)
        if stays_new:
            await self._put_state_back(path, _event_in(await self._look(path)), memo)

    async def _put_state_back(self, path: str, event: _Event, memo: Memo) -> None:
        if event.state == "active":
            await self._edit(path, {"state": "new"}, memo)
            event.state = "new"

    async def _look(self, path: str) -> Answer:
        """An answer that was held up, as by a pause of this node, may be out of date. It is asked again."""
        usual_s = self._last_look_s
        for _ in range(2):
            began_s = time.monotonic()
            answer = await self._ask("GET", path + _BRIEFLY)
            self._last_look_s = time.monotonic() - began_s
            if self._last_look_s < usual_s + _HELD_UP_S or answer.status != _OK:
                break
        return answer

    async def _edit(self, path: str, changes: dict[str, Any], memo: Memo) -> None:
        """No repeat would mend the state that a former leader's edit leaves."""
        await memo.confirm_lead()
        (await self._ask("PATCH", path, changes)).check()

    async def _ask(self, method: str, path: str, body: dict[str, Any] | None = None) -> Answer:
        headers = {"Authorization": f"Bearer {self._token()}"}
        return await self._call(
            method, self.address + path, headers, None if body is None else msgspec.json.encode(body)
        )


def _decode(answer: Answer, envelope: type[_Envelope]) -> _Envelope:
    try:
        return msgspec.json.decode(answer.body, type=envelope)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        raise Undelivered("its answer is not EarthRanger's: check `url`") from None


def _event_in(answer: Answer) -> _Event:
    answer.check()
    return _decode(answer, _Found).data


def _note(event: _Event, changes: dict[str, Any]) -> bytes:
    return _digest(changes.get("title", event.title)) + _digest(
        [event.title, event.time, event.location, event.event_details]
    )


def _has_landed(note: bytes, event: _Event) -> bool:
    """Return whether the event has the edit's title, and is no longer as it was before the edit."""
    return note.startswith(_digest(event.title)) and note != _note(event, {})


def _digest(value: object) -> bytes:
    return hashlib.sha256(msgspec.json.encode(value, order="sorted")).digest()[:4]


def _changes(alert: Alert, event: _Event) -> dict[str, Any]:
    """Return what to write, which is nothing if the event already says what the alert does."""
    title = event.title or ""
    is_renamed = not _is_own(title, alert.incident.kind)
    if alert.only_check and is_renamed:
        return {}
    was_retracted = title.startswith(_RETRACTED)
    if alert.news == "retracted":
        return {} if was_retracted else {"state": "resolved", "title": _RETRACTED + title}
    facts, details = _facts(alert), event.event_details or {}
    if alert.no_news and is_renamed:
        facts["title"] = title.removeprefix(_RETRACTED)
    same_details = all(details.get(key, value) == value for key, value in facts["event_details"].items())
    same_time = event.time and abs(event.time.timestamp() - (alert.incident.first_time or 0.0)) < _SAME_TIME_S
    if title == facts["title"]:
        del facts["title"]  # Should this write land late, it must not undo a later title.
        if event.location == facts["location"] and same_time and same_details:
            return {}
    return facts | ({"state": "new"} if was_retracted and event.state == "resolved" else {})


def _is_own(title: str, kind: str | None) -> bool:
    """Return whether soundfix may have written a title, though perhaps when the sound had another kind."""
    name = rf"(\w+|{re.escape((kind or '').capitalize())})"
    placed = rf"{name}(, heard \d+ times)?, within \d+ m( \(reported late\))?"
    return bool(re.fullmatch(rf"({_RETRACTED})?({_UNPLACED}{name}|{placed})", title))


def _facts(alert: Alert) -> dict[str, Any]:
    """EarthRanger silently drops details that the event type lacks, so the title holds the main ones too."""
    incident = alert.incident
    assert incident.ellipse and incident.first_time is not None and incident.last_time is not None
    placed = incident.lat is not None
    return {
        "title": alert.title if placed else _UNPLACED + (incident.kind or "sound").capitalize(),
        "time": format_time(incident.first_time),
        "location": {"latitude": incident.lat, "longitude": incident.lon} if placed else None,
        "event_details": {
            "incident": incident.incident,
            "kind": incident.kind,
            "events": incident.events,
            "last_heard": format_time(incident.last_time),
            **({"time_doubt": alert.time_doubt} if alert.time_doubt else {}),
            **msgspec.structs.asdict(incident.ellipse),
        },
    }
