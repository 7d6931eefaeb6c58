"""Tells one tool of the site's problems: once when each has lasted, and once when it is over.

A problem that has grown by half is told again, so that one array which is never mended hides no others.
"""

import asyncio
import logging
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.connectors.alert import TIMEOUT_S, TOO_SLOW, Memo, Notice, Undelivered, is_refusal
from soundfix.connectors.locale import Locale
from soundfix.connectors.problems import Problem, Sign, as_problems
from soundfix.connectors.retries import Failures
from soundfix.connectors.tables import Destination, Table

_PREFIX = "notices/"
_GROWTH = 1.5
_RETRY_S = 120.0
_SEND_S = 3 * TIMEOUT_S

_logger = logging.getLogger(__name__)


class _Told(msgspec.Struct):
    """What a tool has been told of one problem. It is stored before each message, and after."""

    notice: Notice
    size: int
    """The least that the problem has had, for any length of time, since that message."""
    must_last_s: float
    sent: bool = False
    """Whether any message about it has begun."""
    delivered: bool = False
    note: bytes = b""


class Notifier:
    """One destination's, for one term."""

    def __init__(self, service: Service, destination: Destination, key: str, locale: Locale) -> None:
        self._service, self._tables, self._key, self._locale = (
            service,
            destination.tables,
            _PREFIX + key,
            locale,
        )
        self._told: dict[str, _Told] | None = None
        self._stored: bytes | None = None
        self._changed_s: dict[str, tuple[str, float]] = {}
        """For each problem that is not as it was told: how it differs, and since when."""
        self._rest_until_s = 0.0
        self._failures: dict[tuple[str, int], Failures] = {}
        """By a notice's id and revision."""

    async def update(self, signs: Sequence[Sign]) -> None:
        """Send what is due, given the signs of all present problems. Raises `Unavailable`."""
        if self._told is None:
            self._stored = await self._service.get_value(self._key)
            self._told = msgspec.msgpack.decode(self._stored, type=dict[str, _Told]) if self._stored else {}
        told, now_s = self._told, self._service.now_s()
        near = [sign for sign in signs if any(table.covers(sign.bbox) for table in self._tables)]
        problems = {
            each.key: each for each in as_problems(near, self._locale) if self._tables_for(each.topic)
        }
        for key in {*told, *problems, *self._changed_s}:
            self._compare(key, problems.get(key), told, now_s)
        await self._store()
        # Those that have failed least go first, since a failure may rest the tool.
        for key, each in sorted(told.items(), key=lambda item: self._failures_of(item[1]).count):
            tables = self._tables_for(each.notice.topic) or self._tables
            on_duty = [table for table in tables if table.is_on_duty(now_s)]
            rest_until_s = max(self._rest_until_s, self._failures_of(each).rest_until_s)
            if on_duty and not each.delivered and now_s >= rest_until_s:
                await self._send(on_duty[0], each)
            if each.delivered and each.notice.over:
                del told[key]
        owed = {(each.notice.id, each.notice.revision) for each in told.values() if not each.delivered}
        self._failures = {key: failures for key, failures in self._failures.items() if key in owed}
        await self._store()

    def _failures_of(self, told: _Told) -> Failures:
        return self._failures.get((told.notice.id, told.notice.revision), Failures(0.0))

    def _tables_for(self, topic: str) -> list[Table]:
        return [table for table in self._tables if topic in table.settings.notices]

    def _compare(self, key: str, problem: Problem | None, told: dict[str, _Told], now_s: float) -> None:
        old = told.get(key)
        was, size = old.size if old else 0, problem.size if problem else 0
        change = "grown" if size >= max(_GROWTH * was, 1) else "shrunk" if size < was else ""
        if not change:
            self._changed_s.pop(key, None)
            return
        change = change if size else "over"
        if self._changed_s.get(key, ("", 0.0))[0] != change:
            self._changed_s[key] = change, now_s
        since_s, timed = self._changed_s[key][1], problem or old
        assert timed is not None
        if now_s - since_s < timed.must_last_s:
            return
        del self._changed_s[key]
        if problem and change == "grown":
            first = Notice(
                id=f"{key}-{since_s:.0f}".replace("/", "-"),
                topic=problem.topic,
                title="",
                since=since_s,
                revision=0,
            )
            last = old.notice if old else first
            facts = {"title": problem.title, "bbox": problem.bbox, "link": self._locale.link()}
            notice = replace(last, revision=last.revision + 1, over=False, **facts)
            told[key] = _Told(
                notice, size, problem.must_last_s, bool(old and old.sent), note=old.note if old else b""
            )
        elif old and not (size or old.sent):
            del told[key]
        elif old:
            old.size = size
            if not size:
                old.notice, old.delivered = (
                    replace(old.notice, revision=old.notice.revision + 1, over=True),
                    False,
                )

    async def _send(self, table: Table, told: _Told) -> None:
        async def store_note() -> None:
            told.note = memo.note
            try:
                await self._store()
            except Unavailable as error:
                raise Undelivered(str(error)) from None

        memo, told.sent = Memo(told.note, store_note), True
        await self._store()
        began_s = self._service.now_s()
        try:
            async with asyncio.timeout(_SEND_S):
                await table.tool.notify(told.notice, began_s, memo)
            told.delivered = True
        except (Undelivered, TimeoutError) as error:
            _logger.warning("a notice did not reach %s: %s", table.settings.name, str(error) or TOO_SLOW)
            wait_s = error.wait_s if isinstance(error, Undelivered) else 0.0
            retry_s = self._service.now_s() + max(_RETRY_S, wait_s)
            failures = self._failures.setdefault((told.notice.id, told.notice.revision), Failures(began_s))
            failures.add(table.tool.traits, began_s, self._service.now_s(), is_refusal(error))
            failures.rest_until_s = max(failures.rest_until_s, retry_s)
            # A plain refusal may be of this notice alone.
            if wait_s or not is_refusal(error):
                self._rest_until_s = retry_s
        told.note = memo.note

    async def _store(self) -> None:
        if (value := msgspec.msgpack.encode(self._told) if self._told else None) != self._stored:
            self._stored = b""
            await self._service.put_value(self._key, value)
            self._stored = value
