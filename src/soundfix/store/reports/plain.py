"""Reads many bodies of reports straight into rows, in one compiled call.

A body is *plain* if each of its lines is a sound report in standard JSON, with no other field, whose names
the roster has, and whose hints are no news. Any other is left alone, for `parse_reports` to judge. The rows
of a plain body are exactly those that a `Draft` of its reports would have.
"""

import itertools
import math
from collections.abc import Mapping, Sequence
from typing import Any

import msgspec
import numpy as np

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import brief, inlined
from soundfix.model.json_tokens import QUOTE, UNUSUAL, read_count, read_number, skip_spaces, skip_string
from soundfix.model.kinds import kind_of
from soundfix.model.name_table import ABSENT, Bytes, NameTable, hash_of, number_of
from soundfix.model.report import DOA_LENGTH, HEARTBEAT_KIND, MAX_LINE_BYTES, REPORT, Report, Roster
from soundfix.store.reports.last_heard import LEAST_CHANGE_PERCENT, LEAST_CHANGE_V, LastHeard
from soundfix.store.reports.packing import round_measurements

_FIELDS = Report.__struct_fields__
_ARRAY, _BOOT, _SEQ, _TIME, _DOA, _RELIABILITY, _KIND, _GATEWAY = map(
    _FIELDS.index, ("array", "boot", "seq", "time", "doa", "reliability", "kind", "gateway")
)
_LEVEL, _TEMPERATURE, _DURATION, _AGE, _PERCENT, _VOLTS, _RECEIVED = map(
    _FIELDS.index,
    ("level_db", "temperature_c", "duration_s", "age_s", "battery_percent", "battery_v", "received"),
)
_X = len(_FIELDS)  # The direction's three numbers follow the fields' own.
_REQUIRED = sum(1 << place for place, each in enumerate(msgspec.structs.fields(Report)) if each.required)
_OPEN, _CLOSE, _OPEN_LIST, _CLOSE_LIST, _COLON, _COMMA, _RETURN, _LINE_END = b"{}[]:,\r\n"
_NULL = np.frombuffer(b"null", np.uint8)
_SHORTEST_LINE = len('{"array":"a","boot":0,"seq":0,"time":0,"kind":"a"}')
_MARGIN = 1e-9  # A length so near a limit is left to `Report`, which rounds otherwise.


def _limits() -> Floats:
    """Return, by field, the least and the greatest float that `Report` allows, or NaN if it takes none."""
    limits, whole = np.full((len(_FIELDS), 2), np.nan), msgspec.inspect.type_info(Report)
    assert isinstance(whole, msgspec.inspect.StructType)
    for place, field in enumerate(whole.fields):
        for each in getattr(field.type, "types", [field.type]):
            if isinstance(each, msgspec.inspect.FloatType):
                limits[place] = each.ge, each.le
    return limits


_LIMITS = _limits()


class PlainReader:
    """Follows a roster, and the hints that are known of its arrays."""

    def __init__(self, roster: Roster, arrays: NameTable, heard: LastHeard) -> None:
        self._roster, self._heard = roster, heard
        self._fields, self._arrays, self._kinds = NameTable(_FIELDS), arrays, NameTable(roster.kinds.names)
        self._meanings: Ints = np.zeros(0, np.int64)
        """By kind: the one that its name is stored as now."""

    def read(self, bodies: Sequence[bytes], senders: Sequence[str | None]) -> tuple[Table, Ints]:
        """Return the plain bodies' `REPORT` rows, and how many each body has: 0 if it is not plain."""
        roster = self._roster
        self._arrays.catch_up()
        if len(self._meanings) < len(roster.kinds):
            self._kinds.catch_up()
            self._meanings = np.array(
                [roster.kinds.index.get(kind_of(k), ABSENT) for k in roster.kinds.names]
            )
        text = np.frombuffer(bytearray(1).join([*bodies, b""]), np.uint8)
        index: Mapping[Any, int] = roster.senders.index
        sizes = np.array(list(map(len, bodies)), np.int64)
        numbers = np.array(list(map(index.get, senders, itertools.repeat(ABSENT))), np.int64)
        rows, counts = np.empty(len(text) // _SHORTEST_LINE + 1, REPORT), np.zeros(len(bodies), np.int64)
        names = self._arrays.text, self._arrays.slots, self._kinds.text, self._kinds.slots
        known = self._meanings, self._heard.rows, self._fields.text, self._fields.slots, *names
        rows = rows[: _read(text, sizes, numbers, rows, counts, *known)]
        round_measurements(rows)
        return rows, counts


@brief
def _read(
    text: Bytes,
    sizes: Ints,
    senders: Ints,
    rows: Table,
    counts: Ints,
    meanings: Ints,
    heard: Table,
    field_text: Bytes,
    field_slots: Ints,
    array_text: Bytes,
    array_slots: Ints,
    kind_text: Bytes,
    kind_slots: Ints,
) -> int:
    """Fill the first of some rows, and the `counts`. Return the number of rows."""
    reals, wholes = np.empty(_X + 3), np.empty((len(_FIELDS), 2), np.int64)
    start = num_rows = 0
    for body in range(len(sizes)):
        at, stop, count = start if senders[body] != ABSENT else UNUSUAL, start + sizes[body], 0
        while at != UNUSUAL and at < stop:
            given, end = _read_fields(text, at, reals, wholes, field_text, field_slots)
            at = _next_line(text, end, stop) if end != UNUSUAL and end - at < MAX_LINE_BYTES // 2 else UNUSUAL
            if at == UNUSUAL or given & _REQUIRED != _REQUIRED:
                at = UNUSUAL
                break
            array = number_of(text, wholes[_ARRAY, 0], wholes[_ARRAY, 1], array_text, array_slots)
            kind = number_of(text, wholes[_KIND, 0], wholes[_KIND, 1], kind_text, kind_slots)
            row = rows[num_rows + count]
            row["id"], row["array"], row["sender"] = 0, array, senders[body]
            row["kind"] = ABSENT if kind == ABSENT else meanings[kind]
            is_named = array != ABSENT and row["kind"] != ABSENT
            if not (is_named and _fill(row, reals, wholes) and _is_known(heard[array], given, reals, wholes)):
                at = UNUSUAL
            count += 1
        counts[body] = 0 if at == UNUSUAL else count
        start, num_rows = stop + 1, num_rows + counts[body]
    return num_rows


@inlined
def _next_line(text: Bytes, at: int, stop: int) -> int:
    at += int(text[at] == _RETURN)
    return at + 1 if text[at] == _LINE_END else at if at == stop else UNUSUAL


@inlined
def _read_fields(
    text: Bytes, at: int, reals: Floats, wholes: Ints, field_text: Bytes, field_slots: Ints
) -> tuple[int, int]:
    """Read an object. Return a bit for each field that has a value, and the next place."""
    for place in range(len(reals)):
        reals[place] = np.nan
    opening, seen, given = _OPEN, 0, 0
    while text[at] == opening:
        start = skip_spaces(text, at + 1)
        at = skip_string(text, start)
        field = ABSENT if at == UNUSUAL else number_of(text, start, at, field_text, field_slots)
        if field == ABSENT or seen >> field & 1 or text[at] != _COLON:
            return 0, UNUSUAL
        at, seen, opening, size = skip_spaces(text, at + 1), seen | 1 << field, _COMMA, 0
        while size < len(_NULL) and text[at + size] == _NULL[size]:
            size += 1
        if size == len(_NULL):
            at += size
        else:
            at, given = _read_value(text, at, field, reals, wholes), given | 1 << field
        if at == UNUSUAL:
            return 0, UNUSUAL
        at = skip_spaces(text, at)
    return given, at + 1 if text[at] == _CLOSE else UNUSUAL


@inlined
def _read_value(text: Bytes, at: int, field: int, reals: Floats, wholes: Ints) -> int:
    """`wholes` gets a counter, the span of a name, or the hash of a gateway."""
    if field in (_ARRAY, _KIND):
        stop = skip_string(text, at)
        wholes[field, 0], wholes[field, 1] = at, stop
    elif field in (_BOOT, _SEQ):
        wholes[field, 0], stop = read_count(text, at)
    elif field == _GATEWAY:
        quotes = int(text[at] == QUOTE)
        stop = skip_string(text, at) if quotes else read_count(text, at)[1]
        wholes[field, 0] = hash_of(text, at + quotes, stop - quotes)
    elif field == _DOA:
        for axis in range(3):
            if text[at] != (_COMMA if axis else _OPEN_LIST):
                return UNUSUAL
            reals[_X + axis], at = read_number(text, skip_spaces(text, at + 1))
            if at == UNUSUAL:
                return UNUSUAL
        stop = at + 1 if text[at] == _CLOSE_LIST else UNUSUAL
    else:
        reals[field], stop = read_number(text, at)
        if not _LIMITS[field, 0] <= reals[field] <= _LIMITS[field, 1]:
            return UNUSUAL
    return stop


@inlined
def _fill(row: np.void, reals: Floats, wholes: Ints) -> bool:
    """Do as `unnumbered_rows`, and return whether `Report` would allow the direction."""
    row["boot"], row["seq"], row["array_time_s"] = wholes[_BOOT, 0], wholes[_SEQ, 0], reals[_TIME]
    row["received_s"], row["age_s"] = reals[_RECEIVED], reals[_AGE] if reals[_AGE] > 0 else 0.0
    row["level_db"], row["temperature_c"] = reals[_LEVEL], reals[_TEMPERATURE]
    row["duration_s"], row["reliability"] = reals[_DURATION], 0.0
    if row["kind"] == HEARTBEAT_KIND or reals[_RELIABILITY] == 0:
        for axis in range(3):
            row["doa"][axis] = 0.0
        return True
    x, y, z = reals[_X], reals[_X + 1], reals[_X + 2]
    length, row["reliability"] = math.sqrt(x * x + y * y + z * z), reals[_RELIABILITY]
    for axis in range(3):
        row["doa"][axis] = reals[_X + axis] / length
    return bool(reals[_RELIABILITY] > 0 and DOA_LENGTH[0] + _MARGIN < length < DOA_LENGTH[1] - _MARGIN)


@inlined
def _is_known(heard: np.void, given: int, reals: Floats, wholes: Ints) -> bool:
    """Return whether `LastHeard.news_in` would find nothing in a report."""
    if given >> _GATEWAY & 1 and wholes[_GATEWAY, 0] != heard["gateway_hash"]:
        return False
    if given >> _PERCENT & 1 and not abs(reals[_PERCENT] - heard["battery_percent"]) < LEAST_CHANGE_PERCENT:
        return False
    return bool(not given >> _VOLTS & 1 or abs(reals[_VOLTS] - heard["battery_v"]) < LEAST_CHANGE_V)
