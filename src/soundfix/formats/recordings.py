"""Reads a recording into the table that a service would have stored: timed, in order, without repeats."""

import array
import heapq
import io
import itertools
import re
import statistics
import sys
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from typing import IO

import numpy as np

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.errors import InputError
from soundfix.model.report import (
    MAX_ARRAYS,
    REPORT,
    Rejection,
    Roster,
    gateways_named,
    parse_reports,
    tabulate,
)
from soundfix.site.recording import Recording
from soundfix.site.storage.repeats import first_copies

_CHUNK_LINES = 20_000
_MIXER = 0x5851F42D4C957F2D  # large and odd, so that multiplying by it spreads a key's bits and loses none
# Lines merged from several servers' logs are a little out of order. More than this is another fault.
_MAX_DISORDER_S = 60.0
# With no `received`, the clock is the median of the newest times of this many arrays: enough that a few
# wild clocks cannot drag it, and few enough that one sound ends a silence.
_CLOCK_ARRAYS = 9
_FEWEST_ARRAYS = 3  # a tiny site has to make do
# A report this far ahead of that clock is the first after a silence. It waits a few lines for the clock.
_AHEAD_S = 8.0
_WAIT_LINES = 4 * _CLOCK_ARRAYS
# As an export marks a report. No string can hold these quotes bare.
_WITHDRAWN = re.compile(rb'"withdrawn"\s*:\s*true')


def read_recording(lines: Iterable[bytes]) -> Recording:
    """Parse and order a recording. A report's place and time depend only on lines read by then."""
    file = io.BytesIO()
    rest = write_recording(lines, file)
    return replace(rest, reports=np.frombuffer(file.getbuffer(), REPORT))


def write_recording(lines: Iterable[bytes], file: IO[bytes]) -> Recording:
    """As `read_recording`, but the reports go to an empty file, and memory holds only a key each."""
    roster, rejected, clock, keys = Roster(), [], _Receipts(), array.array("q")
    stream, stamped = iter(lines), None
    for first_line in itertools.count(1, _CHUNK_LINES):
        if not (chunk := list(itertools.islice(stream, _CHUNK_LINES))):
            break
        withdrawn = [row for row, line in enumerate(chunk) if _WITHDRAWN.search(line)]
        for row in withdrawn:
            chunk[row] = b""
        parsed, line_numbers, refused = parse_reports(chunk, first_line)
        refused += [Rejection(first_line + row, "an admin has withdrawn this report") for row in withdrawn]
        reports = tabulate(parsed, roster)
        # A replay must not know of later changes, so each array keeps its first gateway.
        for number, gateway in gateways_named(parsed, roster).items():
            roster.gateways.setdefault(number, gateway)
        rejected += sorted(refused, key=lambda rejection: rejection.line)
        if len(roster.arrays) > MAX_ARRAYS:
            raise InputError(f"the recording has more than {MAX_ARRAYS} arrays, which is the limit")
        if stamped is None and len(reports):
            stamped = not np.isnan(reports["received_s"][0])
        if stamped:
            reports["received_s"] = clock.never_falling(reports["received_s"], line_numbers)
        keys.frombytes(_keys(reports).tobytes())
        file.write(reports.tobytes())
    if not stamped:
        _stamp(file)
    repeats = _find_repeats(file, np.frombuffer(keys, np.int64))
    _compact(file, repeats)
    return Recording(np.zeros(0, REPORT), roster, rejected, len(repeats), bool(stamped))


class _Receipts:
    """The latest `received` so far, and its line."""

    def __init__(self) -> None:
        self._latest_s, self._line = -sys.float_info.max, 0

    def never_falling(self, received_s: Floats, line_numbers: Sequence[int]) -> Floats:
        """Take the next lines. One with no `received` takes that of the line before."""
        received_s, numbers = np.append(self._latest_s, received_s), [self._line, *line_numbers]
        clock_s = np.fmax.accumulate(received_s)
        if (fallen := np.flatnonzero(clock_s - received_s > _MAX_DISORDER_S)).size:
            first = int(fallen[0])
            raise InputError(
                f"line {numbers[first]}: `received` is {clock_s[first] - received_s[first]:.0f} s before "
                f"that of line {numbers[int(clock_s.searchsorted(clock_s[first]))]}; "
                "lines must be in order of `received`"
            )
        self._latest_s, self._line = clock_s[-1], numbers[int(clock_s.argmax())]
        return np.asarray(clock_s[1:])


def _stamp(file: IO[bytes]) -> None:
    """Order and time reports that have no `received`. This alone needs them all in memory."""
    file.seek(0)
    reports = np.frombuffer(file.read(), REPORT)
    order, received_s = _median_clock(reports)
    reports = reports[order]
    reports["received_s"] = received_s
    file.seek(0)
    file.write(reports.view(np.uint8).data)


def _median_clock(reports: Table) -> tuple[list[int], list[float]]:
    """Return the order in which the rows count as received, and when."""
    waiting: list[tuple[int, int, float]] = []
    order: list[int] = []
    received_s: list[float] = []
    clocks_s = list(_running_median(reports))
    # A median trails its newest line by half its span, so each line is taken in that much later.
    clocks_s = clocks_s[_CLOCK_ARRAYS // 2 :] + clocks_s[-1:] * (_CLOCK_ARRAYS // 2)
    for row, (time_s, clock_s) in enumerate(zip(reports["array_time_s"].tolist(), clocks_s, strict=False)):
        heapq.heappush(waiting, (row + _WAIT_LINES if time_s > clock_s + _AHEAD_S else row, row, time_s))
        while waiting and clock_s > -np.inf and (waiting[0][0] <= row or waiting[0][2] <= clock_s + _AHEAD_S):
            order.append(heapq.heappop(waiting)[1])
            received_s.append(clock_s)
    order += [row for _, row, _ in sorted(waiting)]
    return order, received_s + clocks_s[-1:] * len(waiting)


def _running_median(reports: Table) -> Iterator[float]:
    """Yield the clock after each row. It never falls, and is -inf until enough arrays have spoken."""
    newest_s: dict[int, float] = {}
    clock_s = -np.inf
    for row, (sender, time_s) in enumerate(reports[["array", "array_time_s"]].tolist()):
        newest_s.pop(sender, None)
        newest_s[sender] = time_s
        if len(newest_s) > _CLOCK_ARRAYS:
            del newest_s[next(iter(newest_s))]
        enough = len(newest_s) >= (_CLOCK_ARRAYS if row < _WAIT_LINES else _FEWEST_ARRAYS)
        if enough or row == len(reports) - 1:
            clock_s = max(clock_s, statistics.median_low(newest_s.values()))
        yield clock_s


def _keys(reports: Table) -> Ints:
    """Return a number for each report, which its repeats share and others hardly ever do."""
    keys = (reports["array_time_s"] + 0.0).view(np.int64)  # the sum turns -0.0 into 0.0
    for name in ("array", "boot", "seq"):
        keys = keys * _MIXER + reports[name].astype(np.int64)
    return np.asarray(keys)


def _chunks(file: IO[bytes]) -> Iterator[Table]:
    """Yield the file's reports, with their rows as ids. The caller may seek in between."""
    for first in itertools.count(0, _CHUNK_LINES):
        file.seek(first * REPORT.itemsize)
        if not len(reports := np.frombuffer(bytearray(file.read(_CHUNK_LINES * REPORT.itemsize)), REPORT)):
            return
        reports["id"] = first + np.arange(len(reports))
        yield reports


def _find_repeats(file: IO[bytes], keys: Ints) -> Ints:
    """Return the rows that repeat an earlier one, rising. It sorts the keys."""
    keys.sort()
    if not len(shared := keys[1:][keys[1:] == keys[:-1]]):
        return np.zeros(0, np.int64)
    rows = bytearray()  # it grows without a second copy
    for reports in _chunks(file):
        own = _keys(reports)
        rows += reports.compress(shared.take(shared.searchsorted(own), mode="clip") == own).tobytes()
    suspects = np.frombuffer(rows, REPORT)
    return np.asarray(suspects["id"][~first_copies(suspects)])


def _compact(file: IO[bytes], dropped: Ints) -> None:
    """Take these rows out of the file, and number the rest."""
    count = 0
    for reports in _chunks(file):
        first, stop = dropped.searchsorted([reports["id"][0], reports["id"][-1] + 1])
        kept = reports.compress(~np.isin(reports["id"], dropped[first:stop]))
        kept["id"] = count + np.arange(len(kept))
        file.seek(count * REPORT.itemsize)
        file.write(kept.tobytes())
        count += len(kept)
    file.truncate(count * REPORT.itemsize)
    file.flush()
