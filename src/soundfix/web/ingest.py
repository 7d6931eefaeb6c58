"""`POST /v1/reports`. It answers 200 only once the accepted reports are durable."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator

import msgspec
from aiohttp import web
from prometheus_client import CollectorRegistry, Counter

from soundfix.cluster.errors import Overloaded
from soundfix.formats.text import as_utf8
from soundfix.model.firmware_json import as_json_lines
from soundfix.model.report import OnFault, Rejection, Report, parse_reports
from soundfix.web.calls import SERVICE, TOKEN, Calls, read_body, reply, too_large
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
calls = Calls()


@calls.add("POST /v1/reports", "device", takes="application/x-ndjson", gives=Receipt)
async def post_reports(request: web.Request) -> web.Response:
    """Store reports, one JSON object a line. A bad line is refused alone."""
    bodies, service = request.app[BODIES], request.app[SERVICE]
    faults, sender = request.app[FAULTS], request[TOKEN].sender

    def note(array: str | None, cause: str, lost: bool) -> None:
        faults.note(sender.name, array, cause, lost=lost)

    with bodies.holding() as hold:
        body = as_json_lines(as_utf8(await read_body(request, MAX_BODY_BYTES, hold)))
        num_lines = 1 + max(body.count(b"\n", 0, -1), body.count(b"\r", 0, -2))
        if num_lines > MAX_BODY_LINES:
            raise too_large(f"the body has more than {MAX_BODY_LINES} lines")
        with service.expecting(num_lines) as admit:
            reports, numbers, rejected = await _parse(body.splitlines(), note)
            if len(reports) > MAX_BODY_LINES:
                raise too_large(f"the body has more than {MAX_BODY_LINES} lines")
            admit(reports)
            refused = await service.submit(reports, sender) if reports else {}
    for index, cause in refused.items():
        note(reports[index].array, cause, True)
    rejected += [Rejection(numbers[index], cause) for index, cause in refused.items()]
    if rejected:
        rejected.sort(key=lambda rejection: rejection.line)
        bodies.rejected.inc(len(rejected))
    return reply(Receipt(len(reports) - len(refused), rejected))


async def _parse(lines: list[bytes], on_fault: OnFault) -> tuple[list[Report], list[int], list[Rejection]]:
    reports, numbers, rejected = parse_reports(lines[:_SLICE_LINES], 1, on_fault)
    for start in range(_SLICE_LINES, len(lines), _SLICE_LINES):
        await asyncio.sleep(0)
        more = parse_reports(lines[start : start + _SLICE_LINES], start + 1, on_fault)
        reports += more[0]
        numbers += more[1]
        rejected += more[2]
    return reports, numbers, rejected
