"""Carries one tool's alerts while this node leads. Each tool has its own, so none can hold up another.

An alert may be sent twice but is never missed. Only the leader's term can store a record, so a node that has
been replaced unawares begins no new write.
"""

import asyncio
import bisect
import dataclasses
import logging
import time
from collections.abc import Callable, Coroutine, Iterable, Sequence
from typing import NoReturn

import msgspec

from soundfix.cluster.backup.told_records import LATE_PREFIX, ToldPage
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.tasks import Tasks, task_group
from soundfix.connectors.ages import BEHIND_S, rough_age
from soundfix.connectors.alert import TIMEOUT_S, TOO_SLOW, Alert, Area, Memo, Notice, Undelivered, is_refusal
from soundfix.connectors.alert_metrics import AlertMetrics
from soundfix.connectors.arrivals import Arrivals
from soundfix.connectors.floods import PERIOD_S, SHOWN_S, Flood
from soundfix.connectors.locale import Locale
from soundfix.connectors.outbox import RECENT_S, Outbox
from soundfix.connectors.problems import FAILING_PREFIX, RESTORED_KEY
from soundfix.connectors.sections import Section, area_round
from soundfix.connectors.tables import Destination, Table
from soundfix.connectors.told import Place, Records, ShownFlood, digest_of, lost_records, page_of, pages_of
from soundfix.model.location import MayBe
from soundfix.site.feed.doubts import VAGUE_M
from soundfix.site.feed.incidents import Incident
from soundfix.store.ledger.settings import VALUE_PREFIX
from soundfix.store.queries.atlas import have_tied_frames_changed
from soundfix.store.schema.state import PAGE_PREFIX

PLACE_PREFIX = "tools/"
_PAGE_PREFIX = PAGE_PREFIX.removeprefix(VALUE_PREFIX)
_LOOK_EVERY_S = 0.05
_BEHIND = "Alerts are late for"
# A round reads its incidents and stores their records once. It grows while sending them takes less
# than that did, or less than this.
_QUICK_S = 0.25
_MOST_IN_A_ROUND = 128  # Drafting so many holds the event loop for 10 ms.
_PAGE_LINES = 1024  # Reads end at multiples of this, so that couriers share them.
_PAGES_A_ROUND = 64  # That is 3 s of the largest site's feed, which is longer than a round takes.
_ROUND_GAP_S = (
    0.25  # On a large site a round costs the node 20 ms, so a tool that keeps up waits between them.
)
_FLOOD_SAMPLE = 100  # The ground of a flood is that of so many of its newest incidents.
_STORED_AT_ONCE = 32  # pages
_READ_AT_ONCE = 256  # Decoding so many pages holds the event loop for 20 ms at the most.
_KEPT_PAGES = 256  # The newest stay in memory, since most lines are of their incidents.
# From reading an incident to the end of its last call, so that a node that was paused sends nothing stale.
_ROUND_S = 3 * TIMEOUT_S
# Each store is a record on every node. With nothing sent, a stale place only costs a successor some reading.
_STORE_GAP_S, _IDLE_STORE_GAP_S = 0.25, 10.0
_REST_AFTER_FAILURE_S = 0.5
# Within this time of its sound, most of what may be noise is retracted, or is borne out by further reports.
_NOISE_WAIT_S = 5.0
_FLOOD_LOOK_S = 1.0
_FLOOD_END_LOOK_S = 30.0
_FEW_FOLDED = 40
_MOST_FLOODS_SHOWN = 50  # The place must fit one value of the log, even if the tool takes no ending.

_logger = logging.getLogger(__name__)


class Shelf:
    """One tool's place and records in the log. Its coroutines raise `Unavailable` unless this node leads."""

    def __init__(self, service: Service, key: str) -> None:
        self._service, self._place_key, self._pages_key = service, PLACE_PREFIX + key, f"{_PAGE_PREFIX}{key}/"
        self._stored_place: bytes | None = None
        self._unstored: dict[str, bytes] = {}

    async def load(self) -> tuple[Place, Records]:
        """Return what the log has, with only the pages that are new or have something pending."""
        numbers, self._unstored = await self.page_numbers(), {}
        records, since_s = Records(last_stored=max(numbers, default=-1)), self._service.now_s() - PERIOD_S
        self._stored_place = await self._service.get_value(self._place_key) or b""
        place = msgspec.msgpack.decode(self._stored_place, type=Place)
        for start in range(
            bisect.bisect_left(numbers, place.first_pending_page), len(numbers), _READ_AT_ONCE
        ):
            await self.read(records, numbers[start : start + _READ_AT_ONCE])
            records.release(_KEPT_PAGES, lambda name: records[name].is_pending(since_s))
        return place, records

    async def page_numbers(self) -> list[int]:
        """Return those of the stored pages, rising."""
        return await self._service.page_numbers(self._pages_key)

    async def read(self, records: Records, pages: Iterable[int]) -> list[str]:
        """Bring these pages into memory, and return the incidents that were not there."""
        if not (lacking := records.lacking(pages)):
            return []
        stored = await self._service.get_pages(self._pages_key, lacking)
        return [name for page in lacking for name in records.add_page(page, stored.get(page))]

    async def take_waiting(self, place: Place, records: Records, former: "Shelf", table: Table) -> None:
        """Give this tool the records and the unread lines that waited for a table at its former address."""
        left, theirs = await former.load()
        if not (left.absent and place.names):  # A tool that has run meanwhile must not read that time again.
            place.cursor, place.absent = min(place.cursor, left.cursor), place.absent or left.absent
        place.first_pending_page = min(place.first_pending_page, left.first_pending_page)
        waiting = [
            name for name, told in theirs.items() if (told.owed or told.folded) and table.takes(told.kind)
        ]
        await self.read(records, map(page_of, waiting))
        # A new URL on an old one's line has that one's records, but may be another ranger's.
        is_told = not (table.tool.traits.wakes_people and place.address != digest_of(table.tool.address))
        for name in waiting:
            own = records.get(name)
            if own is None or not ((own.sent and is_told) or own.owed):
                records[name] = told = theirs[name]
                if own and own.sent and not told.sent:  # It may have the alert, and so needs any retraction.
                    told.sent, told.unanswered, told.opening = True, True, -1
                    told.tried, told.quote = own.tried, own.quote
                records.touch(name)

    async def store(self, place: Place, records: Records) -> None:
        """Store what has changed. The place goes last, since it vouches for the records."""
        self._unstored |= {f"{self._pages_key}{page}": data for page, data in records.changed_pages().items()}
        value, pages = msgspec.msgpack.encode(place), list(self._unstored.items())
        for start in range(0, len(pages), _STORED_AT_ONCE):
            group = pages[start : start + _STORED_AT_ONCE]
            await asyncio.gather(*(self._service.put_value(*page) for page in group))
        self._unstored = {}
        if self._stored_place != value:
            self._stored_place = None
            await self._service.put_value(self._place_key, value)
            self._stored_place = value


class Courier:
    """One destination's, for one term. The log must have its place."""

    def __init__(
        self, service: Service, destination: Destination, key: str, metrics: AlertMetrics, locale: Locale
    ) -> None:
        self._service, self._destination, self._shelf = service, destination, Shelf(service, key)
        self._metrics, self._locale = metrics, locale
        self._round_size = self._at_once = destination.tool.traits.at_once
        self._most_extra = destination.tool.traits.extra_shots
        self._calls, self._extra_calls = asyncio.Semaphore(self._at_once), asyncio.Semaphore(self._most_extra)
        self._sending: dict[str, asyncio.Semaphore] = {}
        """The incidents that have an alert on its way, each with the calls of which it takes one."""
        self._rest_until_s = self._left_alone_until_s = 0.0
        """No round begins before the first. The tool has asked for no call before the second."""
        self._storing = asyncio.Lock()
        self._trouble, self._failing_key = "", FAILING_PREFIX + key
        self._failure: bytes | None = None
        """Why the last alert did not arrive, if none has since."""
        self._shared_problem: bytes | None = None

    async def run(self) -> NoReturn:
        """Work until cancelled."""
        try:
            while True:
                try:
                    await self._carry()
                except* Unavailable:
                    await asyncio.sleep(_REST_AFTER_FAILURE_S)
        finally:
            self._metrics.owed.labels(self._destination.names[0]).set(0)
            self._metrics.oldest.labels(self._destination.names[0]).set(0)
            for table in self._destination.tables:
                await table.tool.aclose()

    async def _carry(self) -> None:
        service, destination = self._service, self._destination
        place, records = await self._shelf.load()
        if service.floor_cursor > max(place.cursor, place.floor_cursor):
            place.floor_cursor, place.restored_s = service.floor_cursor, service.now_s()
            place.correcting = True
            await service.put_value(RESTORED_KEY, b"%d" % place.restored_s)
        was_correcting, outbox = place.correcting, Outbox(place, records, destination.tool.traits)
        self._shared_problem = shared = await service.get_value(self._failing_key)
        self._failure, self._sending = None if shared and shared.startswith(_BEHIND.encode()) else shared, {}
        flood = Flood(outbox, service.now_s())
        if was_correcting:
            outbox.unread_pages = records.lacking(await self._shelf.page_numbers())
        async with task_group() as tasks:
            tasks.create_task(self._keep_telling_of(flood, outbox))
            await self._keep_sending(outbox, flood, tasks)

    async def _keep_sending(self, outbox: Outbox, flood: Flood, tasks: Tasks) -> NoReturn:
        service, destination = self._service, self._destination
        arrivals: Arrivals | None = None
        place, records = outbox.place, outbox.records
        most_pages, may_have_late = 2 * _KEPT_PAGES, True
        stored_s, has_changed, epoch = time.monotonic(), False, outbox.place.epoch
        while True:
            # Wrong ties may put a small site's sounds anywhere, and it can afford a record of each.
            sections = destination.sections if service.epochs.is_cut else ()
            if may_have_late or service.has_setting(VALUE_PREFIX + LATE_PREFIX + place.address):
                may_have_late = await self._take_late_pages(outbox)
            has_read = await self._read_feed(outbox, sections)
            if epoch != service.epoch:
                epoch, has_moved = await service.restated_since(outbox.place.epoch, area_round(sections))
                if has_moved:
                    if bool(sections) and await service.epochs.read(have_tied_frames_changed, place.epoch):
                        if arrivals:
                            arrivals.cancel()
                        place.seeks_arrivals, arrivals = True, None
                    outbox.unread_pages = records.lacking(await self._shelf.page_numbers())
                    outbox.correct(epoch)
            if outbox.wants_pages:
                outbox.correct_also(await self._shelf.read(records, outbox.unread_pages[-_READ_AT_ONCE:]))
                del outbox.unread_pages[-_READ_AT_ONCE:]
            if is_seeking := place.seeks_arrivals and sections:
                arrivals = arrivals or Arrivals(service, tasks, sections, tuple(place.since))
                await self._take_arrivals(outbox, arrivals)
            num_usual = [*self._sending.values()].count(self._calls)
            room = max(self._at_once - num_usual, 0) if self._sending else self._round_size
            num_extra = self._most_extra - (len(self._sending) - num_usual)
            is_resting = time.monotonic() < self._rest_until_s
            due = [] if is_resting else outbox.due(service.now_s(), room, num_extra if self._sending else 0)
            if due and (sending := await self._begin_round(outbox, flood, due, epoch, room)):
                # A round that is slow goes on beside the next, so that no call holds up a new gunshot.
                await asyncio.wait([tasks.create_task(sending())], timeout=_QUICK_S)
            has_changed |= bool(due) or records.has_changed
            self._metrics.owed.labels(destination.names[0]).set(len(outbox))
            if time.monotonic() > stored_s + (_STORE_GAP_S if has_changed else _IDLE_STORE_GAP_S):
                await self._store(outbox)
                stored_s, has_changed = time.monotonic(), False
                if records.num_pages > most_pages or not len(outbox):
                    outbox.release(_KEPT_PAGES, service.now_s() - PERIOD_S)
                    most_pages = records.num_pages + _KEPT_PAGES
                if (problem := self._problem(outbox)) != self._shared_problem:
                    await service.put_value(self._failing_key, problem)
                    self._shared_problem = problem
            if due or has_read or len(outbox) or outbox.unread_pages or has_changed or is_seeking:
                await asyncio.sleep(0 if due or (has_read and self._is_behind(place)) else _LOOK_EVERY_S)
            else:
                await service.rest.sleep(_LOOK_EVERY_S)

    async def _store(self, outbox: Outbox) -> None:
        # The place must be of the same moment as the records, so it is not taken until its turn has come.
        async with self._storing:
            await self._shelf.store(outbox.place, outbox.records)

    async def _take_late_pages(self, outbox: Outbox) -> bool:
        """Take some pages that a replaced history has left for this tool, and return whether it had any."""
        service, flag = self._service, LATE_PREFIX + outbox.place.address
        if service.has_setting(VALUE_PREFIX + flag):
            await service.put_value(flag, None)
        left = [*(await service.get_values(f"{flag}/")).items()][:_STORED_AT_ONCE]
        for _, value in left:
            page = msgspec.msgpack.decode(value, type=ToldPage)
            await self._read_pages(outbox, [page.number])
            outbox.take_lost(lost_records(page.data, page.gaps))
        if left:
            await self._store(outbox)
            await asyncio.gather(*(service.put_value(name, None) for name, _ in left))
        return bool(left)

    async def _read_feed(self, outbox: Outbox, sections: Sequence[Section]) -> bool:
        """Give the outbox the next lines, and return whether there were any."""
        place, began = outbox.place, outbox.place.cursor
        for _ in range(_PAGES_A_ROUND):
            lines = await self._service.lines_after(place.cursor, _PAGE_LINES - place.cursor % _PAGE_LINES)
            await self._read_pages(outbox, pages_of(lines.revisions.heads["incident"]))
            outbox.read_stretch(lines, self._service.now_s(), sections)
            if not self._is_behind(place):
                break
            await asyncio.sleep(0)  # The live feed comes first.
        return place.cursor != began

    async def _take_arrivals(self, outbox: Outbox, arrivals: Arrivals) -> None:
        """Make records for some sounds that were published far away, but that new ties put here."""
        lines = arrivals.take(outbox.place.cursor)
        await self._read_pages(outbox, {page_of(line.location.incident or "") for line in lines})
        outbox.read_restated(lines, self._service.now_s())
        outbox.place.seeks_arrivals = not arrivals.has_ended

    async def _read_pages(self, outbox: Outbox, pages: Iterable[int]) -> None:
        """A correction that is under way would not read these pages again, so it takes their records now."""
        fetched = await self._shelf.read(outbox.records, pages)
        if outbox.unread_pages:
            outbox.correct_also(fetched)

    def _problem(self, outbox: Outbox) -> bytes | None:
        """Measure the oldest wait, and return what the operator should know of this tool, if anything."""
        name, wait_s = self._destination.names[0], outbox.oldest_wait_s(self._service.now_s())
        self._metrics.oldest.labels(name).set(wait_s)
        if self._failure and len(outbox):
            return self._failure
        if wait_s < BEHIND_S:
            return None
        return (
            f"{_BEHIND} {name}: the oldest has waited over {rough_age(wait_s)}. "
            "Make the tool answer sooner, or narrow its `sections` or `kinds`"
        ).encode()

    def _is_behind(self, place: Place) -> bool:
        return self._service.cursor // _PAGE_LINES > place.cursor // _PAGE_LINES

    async def _begin_round(
        self, outbox: Outbox, flood: Flood, names: list[str], epoch: int, room: int
    ) -> Callable[[], Coroutine[None, None, None]] | None:
        """Store what is to be sent, and return the sending. The names beyond `room` are the first ones."""
        service, deadline_s = self._service, asyncio.get_running_loop().time() + _ROUND_S
        now_s, asked_s = service.now_s(), time.monotonic()
        sent = [name for name in names if outbox.records[name].sent]
        revision, incidents = await service.incidents_of_kinds(names, outbox.place.kinds_ever, sent)
        if service.epoch != epoch:
            # Were that epoch undone before it was noticed, nothing would correct what had been sent by it.
            for name in names:
                outbox.put_back(name, now_s)
            return None
        drafts = [draft for each in incidents if (draft := self._draft(outbox, flood, each, revision, now_s))]
        extra, is_alone = names[: max(len(names) - room, 0)], not self._sending
        for name in (alert.incident.incident for _, alert in drafts):
            self._sending[name] = self._extra_calls if name in extra else self._calls
        if drafts:
            await self._store(outbox)

        async def send() -> None:
            began_s = time.monotonic()
            async with task_group() as tasks:
                sendings = [tasks.create_task(self._send(outbox, *draft, deadline_s)) for draft in drafts]
            arrived = [sending.result() for sending in sendings]
            if drafts and not any(arrived):
                self._rest(_REST_AFTER_FAILURE_S)
            elif is_alone and service.epochs.is_cut and len(names) < room:
                self._rest(_ROUND_GAP_S)
            is_quick = all(arrived) and time.monotonic() < began_s + max(_QUICK_S, began_s - asked_s)
            size = 2 * len(names) if is_quick else len(names) // 2
            if is_alone:
                self._round_size = min(max(size, self._at_once), _MOST_IN_A_ROUND)

        return send

    def _draft(
        self, outbox: Outbox, flood: Flood, incident: Incident, revision: int, now_s: float
    ) -> tuple[Table, Alert] | None:
        told, tables = outbox.records[incident.incident], self._destination.tables
        fitting = [table for kind in (incident.kind, told.kind) for table in tables if table.takes(kind)]
        table = (fitting or tables)[0]
        can_show = table.tool.can_show(incident)
        if table.tool.traits.wakes_people and outbox.has_told_other_kind(incident):
            outbox.pass_over(incident)
            return None
        proven_s = min(incident.first_time or 0.0, told.heard_s) + _NOISE_WAIT_S
        # A vague fix has awaited its reports already, so it would gain nothing.
        is_sharp = incident.ellipse is not None and incident.ellipse.semi_major_m <= VAGUE_M
        if incident.may_be == MayBe.NOISE and is_sharp and not told.sent and now_s < proven_s:
            outbox.put_back(incident.incident, proven_s)
            return None
        if outbox.is_opening(incident, can_show) or outbox.repeats_opening(incident):
            willing = [each for each in fitting if each.opens(incident, told.heard_s)]
            if not told.sent and self._declines(outbox, incident, fitting, bool(willing)):
                outbox.pass_over(incident)
                return None
            # An incident that several tables want is folded only if none of them has room.
            table = next(
                (
                    each
                    for each in willing
                    if flood.has_room(told, each.settings.name, each.settings.limit, now_s)
                ),
                (willing or [table])[0],
            )
            # Nobody is woken for what is days old, as after an outage or new ties.
            is_old = table.tool.traits.wakes_people and told.heard_s < now_s - RECENT_S
            verdict = flood.admit(incident, table.settings.name, 0 if is_old else table.settings.limit, now_s)
            if verdict == "folded":
                self._metrics.alerts.labels(table.settings.name, "folded").inc()
            if verdict != "admitted":
                return None
        if alert := outbox.draft(incident, revision, now_s, can_show):
            sections = self._locale.sections.values() if Area.of(incident) else ()
            names = tuple(section.name for section in sections if section.may_hold(incident))
            # An incident that history has no line of is given with no time of publication.
            is_lost = told.opened_s < outbox.place.restored_s and not incident.published
            link = self._locale.link(incident.incident)
            return table, dataclasses.replace(alert, link=link, sections=names, is_lost=is_lost)
        if incident.status == "located" and not can_show:
            self._note(
                table, "untied", "its map has no ties yet, so an incident has no latitude and longitude"
            )
        return None

    def _declines(self, outbox: Outbox, incident: Incident, tables: Sequence[Table], is_wanted: bool) -> bool:
        """Filters that were widened must not open all of history as soon as new ties have it looked at."""
        told, filters = outbox.records[incident.incident], self._destination.filters
        if told.declined_by not in (0, filters) and not told.refused:
            return True
        if not is_wanted and not told.declined_by:
            is_on_duty = any(table.is_on_duty(told.heard_s) for table in tables)
            outbox.records.touch(incident.incident).declined_by = filters if is_on_duty else -1
        return not is_wanted

    async def _send(self, outbox: Outbox, table: Table, alert: Alert, deadline_s: float) -> bool:
        name, records = alert.incident.incident, outbox.records

        async def store_note() -> None:
            records.touch(name).note = memo.note
            try:
                await self._store(outbox)
                await self._service.confirm_lead()
            except Unavailable as error:
                raise Undelivered(str(error)) from None

        memo, has_begun = Memo(records[name].note, store_note, outbox.is_from_backup(name)), False
        try:
            async with asyncio.timeout_at(deadline_s), self._sending[name]:
                if time.monotonic() < self._left_alone_until_s:
                    raise Undelivered(self._trouble)
                has_begun = True
                await table.tool.send(alert, memo)
        except (Undelivered, TimeoutError) as error:
            outbox.failed(alert, self._service.now_s(), refused=is_refusal(error) or not has_begun)
            self._note_failure(table, error)
            return False
        finally:
            records.touch(name).note = memo.note
            del self._sending[name]
        outbox.delivered(alert, self._service.now_s())
        self._note(table, alert.news)
        return True

    async def _keep_telling_of(self, flood: Flood, outbox: Outbox) -> NoReturn:
        service, shown, looked_s = self._service, outbox.place.floods, 0.0
        while True:
            if flood.is_due(service.now_s()):
                await self._tell_of(flood, outbox)
            if shown and time.monotonic() > looked_s + _FLOOD_END_LOOK_S:
                for each in [each for each in shown if await self._is_over(each, outbox)]:
                    if await self._notify(msgspec.structs.replace(each.notice, revision=2, over=True)):
                        break
                    shown.remove(each)
                looked_s = max(time.monotonic(), self._left_alone_until_s)
            await service.rest.sleep(_FLOOD_LOOK_S)

    async def _is_over(self, flood: ShownFlood, outbox: Outbox) -> bool:
        _, incidents = await self._service.incidents_of_kinds(flood.incidents, outbox.place.kinds_ever)
        return self._service.now_s() >= flood.until_s or {each.status for each in incidents} == {"retracted"}

    async def _tell_of(self, flood: Flood, outbox: Outbox) -> None:
        service, traits, shown = self._service, self._destination.tool.traits, outbox.place.floods
        _, newest = await service.incidents_of_kinds(flood.folded[-_FLOOD_SAMPLE:], outbox.place.kinds_ever)
        if retracted := {each.incident for each in newest if each.status == "retracted"}:
            flood.forget(retracted)
        if not flood.folded:
            return
        notice = flood.notice(newest, self._locale.link(), began_s := service.now_s())
        if not traits.wakes_people:
            few = list(flood.folded) if len(flood.folded) <= _FEW_FOLDED else []
            others = [each for each in shown if each.notice.id != notice.id]
            shown[:] = [*others, ShownFlood(notice, began_s + SHOWN_S, few)][-_MOST_FLOODS_SHOWN:]
            await self._store(outbox)
        if failure := await self._notify(notice):
            flood.failed(traits, began_s, service.now_s(), is_refusal(failure))
        else:
            flood.told(service.now_s())

    async def _notify(self, notice: Notice) -> Undelivered | TimeoutError | None:
        """Return why the tool did not take a notice, if it did not."""
        table = self._destination.tables[0]
        try:
            async with asyncio.timeout(_ROUND_S):
                await table.tool.notify(notice, self._service.now_s(), Memo())
        except (Undelivered, TimeoutError) as error:
            self._note_failure(table, error)
            return error
        return None

    def _note_failure(self, table: Table, error: Undelivered | TimeoutError) -> None:
        if isinstance(error, Undelivered) and error.wait_s:
            self._rest(error.wait_s)
            self._left_alone_until_s = self._rest_until_s
        self._note(table, "failed", str(error) or TOO_SLOW)

    def _rest(self, wait_s: float) -> None:
        self._rest_until_s = max(self._rest_until_s, time.monotonic() + wait_s)

    def _note(self, table: Table, outcome: str, trouble: str = "") -> None:
        name = table.settings.name
        self._metrics.alerts.labels(name, outcome).inc()
        if trouble and trouble != self._trouble:
            _logger.warning("an alert did not reach %s: %s", name, trouble)
        elif self._trouble and not trouble:
            _logger.info("alerts reach %s again", name)
        self._trouble = trouble
        if outcome != "untied":
            self._failure = f"Alerts do not reach {name}: {trouble}".encode() if trouble else None
