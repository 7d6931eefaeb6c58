"""`POST /v1/reports`. It answers 200 only once the accepted reports are durable."""

import asyncio
import contextlib
import functools
from collections.abc import Callable, Generator, Iterator

import msgspec
from aiohttp import web
from prometheus_client import CollectorRegistry, Counter

from soundfix.cluster.errors import Overloaded
from soundfix.cluster.serving.lanes import Upload
from soundfix.formats.text import as_utf8
from soundfix.model.firmware_json import as_json_lines
from soundfix.model.report import OnFault, Rejection, Report, parse_reports
from soundfix.store.ledger.senders import Sender
from soundfix.web.admission import Admission
from soundfix.web.calls import (
    IS_JUDGED,
    SERVICE,
    TOKEN,
    Calls,
    Taker,
    answer_by,
    can_wait,
    read_body,
    reply,
    too_large,
)
from soundfix.web.devices import FAULTS

MAX_BODY_BYTES = 8 << 20
MAX_BODY_LINES = 10_000
# Bodies being read or stored at once. Past it large ones wait their turn, and live traffic still passes.
_MAX_HELD_BYTES = 64 << 20
_LIVE_BODY_BYTES = 64 << 10
# About a millisecond of parsing, after which live traffic has its turn.
_SLICE_LINES = 500


class Receipt(msgspec.Struct):
    """`accepted` counts repeats too."""

    accepted: int
    rejected: list[Rejection]


class Bodies:
    """Bounds the memory that bodies hold, and counts refused lines."""

    def __init__(self, registry: CollectorRegistry) -> None:
        self._held_bytes = 0
        self.rejected = Counter("soundfix_rejected_lines", "Lines refused as bad reports", registry=registry)

    @contextlib.contextmanager
    def holding(self) -> Iterator[Callable[[int], None]]:
        """Give a function to tell of each piece of one body. It raises `Overloaded`."""
        own_bytes = 0

        def hold(num_bytes: int) -> None:
            nonlocal own_bytes
            own_bytes += num_bytes
            self._held_bytes += num_bytes
            if self._held_bytes > _MAX_HELD_BYTES and own_bytes > _LIVE_BODY_BYTES:
                raise Overloaded("too many large requests at once")

        try:
            yield hold
        finally:
            self._held_bytes -= own_bytes


BODIES = web.AppKey("bodies", Bodies)
_TAKER = web.AppKey[Taker]("taker")
calls = Calls()


def add_queues(app: web.Application) -> None:
    """Give an application what its requests of reports share."""
    app[BODIES] = Bodies(app[SERVICE].registry)
    intake = app[SERVICE].intake
    admission = Admission(intake, _Reader(app).steps)
    intake.plain.refer, intake.plain.receipt, app[_TAKER] = admission.take, plain_receipt, intake.plain.offer


@functools.cache
def plain_receipt(count: int) -> msgspec.Raw:
    """Return the answer to a plain body. No other answer is `Raw`."""
    return msgspec.Raw(msgspec.json.encode(Receipt(count, [])))


def is_all_stored(answer: object) -> bool:
    """Return whether an answer confirms every report. It stands even if its token has since been revoked."""
    return isinstance(answer, msgspec.Raw) or (isinstance(answer, Receipt) and not answer.rejected)


class _Reader:
    """The steps from a body to its receipt."""

    def __init__(self, app: web.Application) -> None:
        self._service, self._faults, self._rejected = app[SERVICE], app[FAULTS], app[BODIES].rejected

    def steps(self, upload: Upload) -> Iterator[bool]:
        """Read a body and submit its reports. It yields True between slices of a long one."""
        sender, (body, num_lines) = upload.sender, _as_lines(upload.body)
        room = self._service.expecting(num_lines, upload.is_backlog)
        try:
            reports, numbers, rejected = yield from _parse(body.splitlines(), self._noting(sender))
            room.admit(reports)
            storing = self._service.submit_soon(reports, sender, upload.is_backlog)
        except Exception:
            room.release()
            raise

        def answer(stored: "asyncio.Future[dict[int, str]]") -> None:
            room.release()
            upload.respond(
                stored.exception() or self._receipt(sender, reports, numbers, rejected, stored.result()), 200
            )

        storing.add_done_callback(answer)

    def _noting(self, sender: Sender) -> OnFault:
        return lambda array, cause, lost: self._faults.note(sender.name, array, cause, lost=lost)

    def _receipt(
        self,
        sender: Sender,
        reports: list[Report],
        numbers: list[int],
        rejected: list[Rejection],
        refused: dict[int, str],
    ) -> Receipt:
        for index, cause in refused.items():
            self._faults.note(sender.name, reports[index].array, cause, lost=True)
            rejected.append(Rejection(numbers[index], cause))
        if rejected:
            rejected.sort(key=lambda rejection: rejection.line)
            self._rejected.inc(len(rejected))
        return Receipt(len(reports) - len(refused), rejected)


@calls.add(
    "POST /v1/reports",
    "device",
    takes="application/x-ndjson",
    gives=Receipt,
    taker=lambda app: app[_TAKER],
)
async def post_reports(request: web.Request) -> web.Response:
    """Store reports, one JSON object a line. A bad line is refused alone."""
    with request.app[BODIES].holding() as hold:
        body = await read_body(request, MAX_BODY_BYTES, hold)
        take, is_backlog = request.app[_TAKER], can_wait(request.headers.get("Priority", ""))
        answer, status = await answer_by(take, request[TOKEN].sender, body, is_backlog)
        request[IS_JUDGED] = is_all_stored(answer)
        return reply(answer, status)


def _as_lines(body: bytes) -> tuple[bytes, int]:
    """Return a body as JSON Lines in UTF-8, and about how many there are."""
    body = as_json_lines(as_utf8(body))
    num_lines = 1 + max(body.count(b"\n", 0, -1), body.count(b"\r", 0, -2) if b"\r" in body else 0)
    if num_lines > MAX_BODY_LINES:
        raise too_large(f"the body has more than {MAX_BODY_LINES} lines")
    return body, num_lines


def _parse(
    lines: list[bytes], on_fault: OnFault
) -> Generator[bool, None, tuple[list[Report], list[int], list[Rejection]]]:
    reports, numbers, rejected = parse_reports(lines[:_SLICE_LINES], 1, on_fault)
    for start in range(_SLICE_LINES, len(lines), _SLICE_LINES):
        yield True
        more = parse_reports(lines[start : start + _SLICE_LINES], start + 1, on_fault)
        reports += more[0]
        numbers += more[1]
        rejected += more[2]
    if len(reports) > MAX_BODY_LINES:
        raise too_large(f"the body has more than {MAX_BODY_LINES} lines")
    return reports, numbers, rejected
