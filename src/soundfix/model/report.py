"""Reports: as an array sends them, and as the table that the core works on.

Outside input is checked here, once. A `Report` or a row of `REPORT` that exists is sane: every
number is finite and within its limits, and a direction is a unit vector or has no reliability.
"""

import codecs
import math
import re
import struct
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Annotated, Any

import msgspec
import numpy as np
from msgspec import Meta

from soundfix.model.arrays import Table
from soundfix.model.errors import InputError
from soundfix.model.firmware_json import PADDING, standard_json
from soundfix.model.kinds import HEARTBEAT, kind_of

MAX_LINE_BYTES = 4096  # ten times a report with every hint
MAX_ARRAYS = 500_000  # at one time; the reserve of 260,000, with room for as many again
MAX_KINDS = 256  # the log holds a kind in one byte
# Until the year 2242 a float64 holds a microsecond. A time in milliseconds lies far beyond it.
MAX_TIME_S = 2.0**33
# Rounding cannot move a unit vector's length this far, so a length outside it is a fault.
DOA_LENGTH = (0.5, 2.0)

_Counter = Annotated[int, Meta(ge=0, le=2**63 - 1)]
_Time = Annotated[float, Meta(ge=-MAX_TIME_S, le=MAX_TIME_S)]


class Report(msgspec.Struct, frozen=True, omit_defaults=True, kw_only=True, gc=False):
    """One array's detection of one sound, with the API's field names."""

    array: Annotated[str, Meta(min_length=1, max_length=64)]
    boot: _Counter
    seq: _Counter
    time: _Time
    doa: tuple[float, float, float] | None = None
    reliability: Annotated[float, Meta(ge=0, le=1)] | None = None
    kind: Annotated[str, Meta(min_length=1, max_length=32)]
    level_db: Annotated[float, Meta(ge=-1000, le=1000)] | None = None
    temperature_c: Annotated[float, Meta(ge=-1000, le=1000)] | None = None
    duration_s: Annotated[float, Meta(ge=0, le=1e6)] | None = None
    age_s: Annotated[float, Meta(ge=0, le=MAX_TIME_S)] | None = None
    """How long it had waited in queues when this delivery was sent, by a timer that no clock's step moves."""
    gateway: Annotated[str, Meta(max_length=64)] | int | None = None
    battery_percent: Annotated[float, Meta(ge=0, le=100)] | None = None
    battery_v: Annotated[float, Meta(ge=0, le=100)] | None = None
    received: _Time | None = None

    def __post_init__(self) -> None:
        if kind_of(self.kind) == HEARTBEAT:
            return
        if self.reliability is None:
            raise ValueError("`reliability` is missing")
        if self.reliability > 0:
            if self.doa is None:
                raise ValueError("`doa` is missing, and `reliability` is not 0")
            if not DOA_LENGTH[0] <= math.hypot(*self.doa) <= DOA_LENGTH[1]:
                raise ValueError("`doa` is not a unit vector")


class Rejection(msgspec.Struct, frozen=True):
    """A refused line, numbered from 1, and the cause."""

    line: int
    error: str


OnFault = Callable[[str | None, str, bool], None]
"""Takes an array's name if that can be read, what is wrong with its line, and whether the line is refused."""

_decode = msgspec.json.Decoder(Report).decode
_decode_fields = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
_FIELDS = {each.name: each for each in msgspec.structs.fields(Report)}
# Any other optional field is a hint: a report is whole without it.
_NOT_HINTS = ("doa", "reliability", "received")
_HINTS = [name for name, each in _FIELDS.items() if not each.required and name not in _NOT_HINTS]
_ROUNDED_RELIABILITY = 0.001  # A sum of 32-bit floats may pass 0 or 1 by this much.
_ARRAY_NAME = re.compile(rb'"array"\s*:\s*"?([^",}]{1,64})')
_UNREADABLE = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)


def parse_reports(
    lines: Iterable[bytes], first_line: int = 1, on_fault: OnFault = lambda *_: None
) -> tuple[list[Report], list[int], list[Rejection]]:
    """Return the good reports, their line numbers, and the refused lines. Blank lines are skipped."""
    reports, numbers, rejected = [], [], []
    for number, line in enumerate(lines, first_line):
        try:
            try:
                report = _decode(line if len(line) <= MAX_LINE_BYTES else b"")
            except _UNREADABLE:
                if not (text := line.removeprefix(codecs.BOM_UTF8).rstrip(PADDING).strip()):
                    continue
                report = _decode_loosely(text, on_fault)
            reports.append(report)
            numbers.append(number)
        except InputError as error:
            rejected.append(Rejection(number, str(error)))
            named = _ARRAY_NAME.search(line, 0, MAX_LINE_BYTES)
            on_fault(named[1].decode(errors="replace") if named else None, str(error), True)
    return reports, numbers, rejected


def _decode_loosely(text: bytes, on_fault: OnFault) -> Report:
    """Read a line as firmware may have printed it, leaving out any faulty hint. Raises `InputError`."""
    if len(text) > MAX_LINE_BYTES:
        raise InputError(f"line is longer than {MAX_LINE_BYTES} bytes")
    fields: dict[str, Any] = {}
    faulty_hints = {}
    try:
        for name, raw in _decode_fields(standard_json(text)).items():
            if name in _HINTS:
                try:
                    fields[name] = msgspec.convert(msgspec.json.decode(raw), _FIELDS[name].type, strict=False)
                except _UNREADABLE as error:
                    faulty_hints[name] = error
            elif name in _FIELDS:
                fields[name] = msgspec.json.decode(raw)
        report = msgspec.convert(_mended(fields), Report, strict=False)
    except _UNREADABLE as error:
        raise InputError(str(error) + _advice(fields)) from None
    for name, cause in faulty_hints.items():
        on_fault(report.array, f"`{name}` is left out: {cause}", False)
    return report


def _mended(fields: dict[str, Any]) -> dict[str, Any]:
    """Return a report's fields, with each unusual form that has only one meaning put in the usual one."""
    array, doa, reliability = map(fields.get, ("array", "doa", "reliability"))
    if type(array) is int:
        fields["array"] = str(array)
    if isinstance(doa, dict) and doa.keys() == {"x", "y", "z"}:
        fields["doa"] = [doa[axis] for axis in "xyz"]
    if isinstance(reliability, float) and -_ROUNDED_RELIABILITY < reliability < 1 + _ROUNDED_RELIABILITY:
        fields["reliability"] = min(max(reliability, 0.0), 1.0)
    if kind_of(str(fields.get("kind"))) == HEARTBEAT:
        fields.pop("reliability", None)
    elif fields.get("reliability") not in (0, "0"):
        return fields
    # A direction that is not used may hold anything.
    return fields | {"doa": None}


def _advice(fields: dict[str, Any]) -> str:
    time = fields.get("time")
    if isinstance(time, int | float) and time > MAX_TIME_S:
        return ": `time` must be in seconds, with a fraction, and not in milliseconds or a finer unit"
    if any(isinstance(count := fields.get(name), int) and count < 0 for name in ("boot", "seq")):
        return ": print the counters as unsigned numbers"
    return ""


REPORT = np.dtype(
    [
        ("id", "i8"),  # counts the site's reports from 0 in order of receipt, without repeats
        ("array", "i4"),  # index into Roster.arrays
        ("kind", "i4"),  # index into Roster.kinds
        ("boot", "i8"),
        ("seq", "i8"),
        ("array_time_s", "f8"),  # the onset, on the array's clock
        ("received_s", "f8"),  # on the service's clock; never falls as `id` rises
        ("age_s", "f8"),  # it is said to have waited at least so long before its receipt; 0 when absent
        ("doa", "f4", 3),  # unit vector in the array's frame; zeros when reliability is 0
        ("reliability", "f4"),
        ("level_db", "f4"),  # this and the next two are NaN when absent
        ("temperature_c", "f4"),
        ("duration_s", "f4"),
        ("sender", "i4"),  # index into Roster.senders; 0 where that is not known
    ],
    align=True,
)

NUM_MEASUREMENTS = 7
REPORT_BITS = np.dtype(
    [
        *((name, REPORT[name]) for name in ("id", "array", "kind", "boot", "seq")),
        ("array_time_s", "i8"),
        ("received_s", "f8"),
        ("age_s", "i8"),
        ("measurements", "u4", NUM_MEASUREMENTS),
        ("sender", "i4"),
    ],
    align=True,
)
"""A view of `REPORT` with the bits of its floats. `measurements` runs from `doa` through `duration_s`."""
_pack_row = struct.Struct("16x2q3d7f4x").pack  # `REPORT` from `boot` through `duration_s`

HEARTBEAT_KIND = 0
OTHER_KIND = 1
GUNSHOT_KIND = 2
CHAINSAW_KIND = 3


class Names:
    """Names numbered in order of first appearance. A number never changes."""

    def __init__(self, names: Iterable[str] = ()) -> None:
        self.names = list(names)
        self.index = {name: number for number, name in enumerate(self.names)}

    def __len__(self) -> int:
        return len(self.names)

    def add(self, name: str) -> int:
        """Return the name's number, giving it the next one if it is new."""
        number = self.index.get(name)
        if number is None:
            number = self.index[name] = len(self.names)
            self.names.append(name)
        return number


@dataclass(frozen=True, slots=True)
class Roster:
    """The names behind the `array`, `kind` and `sender` columns. The lists only grow."""

    arrays: Names = field(default_factory=Names)
    kinds: Names = field(default_factory=lambda: Names([HEARTBEAT, "other", "gunshot", "chainsaw"]))
    senders: Names = field(default_factory=lambda: Names([""]))
    """The tokens and brokers that have brought reports. Only a node's ledger knows them."""
    gateways: dict[int, str] = field(default_factory=dict)
    """By array: the gateway that it last named, if any. It is a hint, which may change or be wrong."""

    def add_kind(self, kind: str) -> int:
        """Return the kind's number. Once there are MAX_KINDS, new labels count as `other`."""
        if len(self.kinds) >= MAX_KINDS:
            return self.kinds.index.get(kind, OTHER_KIND)
        return self.kinds.add(kind)


def gateways_named(reports: Sequence[Report], roster: Roster) -> dict[int, str]:
    """Return, by array, the first gateway that the reports name. Their arrays must be in the roster."""
    named = (report for report in reversed(reports) if report.gateway not in (None, ""))
    return {roster.arrays.index[report.array]: str(report.gateway) for report in named}


def tabulate(reports: Sequence[Report], roster: Roster, first_id: int = 0) -> Table:
    """Return the reports as `REPORT` rows, adding new names to the roster.

    `received_s` is NaN where a report has no `received`; the caller owns the clock and fills it in.
    """
    table = unnumbered_rows(reports)
    table["id"] = np.arange(first_id, first_id + len(reports))
    table["array"] = [roster.arrays.add(report.array) for report in reports]
    table["kind"] = [roster.add_kind(kind_of(report.kind)) for report in reports]
    return table


def unnumbered_rows(reports: Sequence[Report]) -> Table:
    """Return the reports as `REPORT` rows whose `id`, `array`, `kind` and `sender` are still 0."""
    rows, nan = [], math.nan
    for report in reports:
        x = y = z = reliability = 0.0
        if report.reliability and report.doa and kind_of(report.kind) != HEARTBEAT:
            (x, y, z), reliability = report.doa, report.reliability
            length = math.sqrt(x * x + y * y + z * z)
            x, y, z = x / length, y / length, z / length
        rows.append(
            _pack_row(
                report.boot,
                report.seq,
                report.time,
                nan if report.received is None else report.received,
                report.age_s or 0.0,
                x,
                y,
                z,
                reliability,
                nan if report.level_db is None else report.level_db,
                nan if report.temperature_c is None else report.temperature_c,
                nan if report.duration_s is None else report.duration_s,
            )
        )
    return np.frombuffer(bytearray().join(rows), REPORT) if rows else np.zeros(0, REPORT)
