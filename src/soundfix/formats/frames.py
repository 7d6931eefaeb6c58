"""The binary report that radios carry: a 4-byte header, then 7 bytes for each report.

Decoding is a function of the bytes alone. A frame holds its whole time and boot counter, so every copy
gives the same reports on every node, however late it comes and however wrong the array's clock is.
docs/radios.md is the specification; the encoder here is its reference.
"""

import itertools
import math
import re
import struct
from collections.abc import Iterable, Iterator

from soundfix.model.errors import InputError
from soundfix.model.kinds import HEARTBEAT
from soundfix.model.report import Report

PORT = 83
"""The LoRaWAN port of this version. Another layout would take another port."""
KINDS = (HEARTBEAT, "other", "gunshot", "chainsaw", "horn", "vehicle", "voice", "dog")
HEADER_BYTES, RECORD_BYTES = 4, 7
MAX_BOOT = 2**14 - 1
SEQ_MODULUS = 256
TICKS_PER_S = 4096

_HEADER_BITS = (14, 18)  # boot; the time's high part
_LOW_TIME_BITS = 26
_RECORD_BITS = (8, _LOW_TIME_BITS, 3, 3, 16)  # seq; the time's low part; kind; reliability; value
_RECORD = struct.Struct(">BIH")  # The same, with the three in the middle as one number.
_RECENT_S = 1800.0  # Few arrays' clocks are further out.
_AZIMUTH_STEPS, _ELEVATION_STEPS, _RELIABILITY_STEPS = 512, 128, 7
_ZERO_C, _STEPS_PER_C = 10_000, 100  # a heartbeat's value; 0 means no thermometer


def count_reports(frame: bytes) -> int:
    """Return how many reports a frame has, or raise `InputError`. Any frame of a possible length is valid."""
    if len(frame) < HEADER_BYTES + RECORD_BYTES or (len(frame) - HEADER_BYTES) % RECORD_BYTES:
        is_text = re.fullmatch(rb"[0-9A-Fa-f]{22,}", frame)
        advice = ": it looks like hexadecimal text, so have the modem send the bytes" if is_text else ""
        raise InputError(f"a frame has 11, 18, 25... bytes, but this has {len(frame)}{advice}")
    return (len(frame) - HEADER_BYTES) // RECORD_BYTES


def decode_frame(
    array: str,
    frame: bytes,
    age_s: float | None = None,
    gateway: str | None = None,
    battery_percent: float | None = None,
) -> list[Report]:
    """Return the reports of one frame, each with these hints."""
    count_reports(frame)
    boot, reports = int.from_bytes(frame[:HEADER_BYTES]) >> _HEADER_BITS[1], []
    for time_s, (seq, middle, value) in zip(
        times_of(frame), _RECORD.iter_unpack(frame[HEADER_BYTES:]), strict=True
    ):
        kind, grade = KINDS[middle >> 3 & 7], middle & 7
        doa = reliability = temperature_c = None
        if kind == HEARTBEAT:
            temperature_c = (value - _ZERO_C) / _STEPS_PER_C if value else None
        else:
            reliability = (grade - 0.5) / _RELIABILITY_STEPS if grade else 0.0
            doa = _decode_direction(value) if grade else None
        reports.append(
            Report(
                array=array,
                boot=boot,
                seq=seq,
                time=time_s,
                doa=doa,
                reliability=reliability,
                kind=kind,
                temperature_c=temperature_c,
                age_s=age_s,
                gateway=gateway,
                battery_percent=battery_percent,
            )
        )
    return reports


def times_of(frame: bytes) -> list[float]:
    """Return the time of each report in a frame of a valid length."""
    high = int.from_bytes(frame[:HEADER_BYTES]) % (1 << _HEADER_BITS[1]) << _LOW_TIME_BITS
    records = _RECORD.iter_unpack(frame[HEADER_BYTES:])
    return [(high | middle >> 32 - _LOW_TIME_BITS) / TICKS_PER_S for _, middle, _ in records]


def is_recent_frame(payload: bytes, now_s: float) -> bool:
    """Return whether a payload is a frame of about this time. Other data passes once in a million."""
    try:
        return abs(decode_frame("-", payload)[0].time - now_s) < _RECENT_S
    except InputError:
        return False


def encode_frames(reports: Iterable[Report], max_bytes: int = 51) -> Iterator[bytes]:
    """Yield one array's reports as frames. Only those with the same header can share one."""
    room = (max_bytes - HEADER_BYTES) // RECORD_BYTES
    for header, group in itertools.groupby(reports, _encode_header):
        records = [_encode_record(report) for report in group]
        for first in range(0, len(records), room):
            yield header + b"".join(records[first : first + room])


def _encode_header(report: Report) -> bytes:
    return _pack((min(report.boot, MAX_BOOT), _ticks(report) >> _LOW_TIME_BITS), _HEADER_BITS)


def _encode_record(report: Report) -> bytes:
    grade = value = 0
    if report.kind == HEARTBEAT:
        if report.temperature_c is not None:
            value = round(report.temperature_c * _STEPS_PER_C) + _ZERO_C
    elif report.reliability and report.doa:
        grade, value = math.ceil(report.reliability * _RELIABILITY_STEPS), _encode_direction(*report.doa)
    kind = KINDS.index(report.kind if report.kind in KINDS else "other")
    return _pack(
        (report.seq % SEQ_MODULUS, _ticks(report) % 2**_LOW_TIME_BITS, kind, grade, value), _RECORD_BITS
    )


def _ticks(report: Report) -> int:
    return round(report.time * TICKS_PER_S)


def _decode_direction(value: int) -> tuple[float, float, float]:
    azimuth, elevation = divmod(value, _ELEVATION_STEPS)
    azimuth_rad = azimuth * math.tau / _AZIMUTH_STEPS
    elevation_rad = (elevation / _ELEVATION_STEPS - 0.5) * math.pi
    level = math.cos(elevation_rad)
    return level * math.cos(azimuth_rad), level * math.sin(azimuth_rad), math.sin(elevation_rad)


def _encode_direction(x: float, y: float, z: float) -> int:
    azimuth = round(math.atan2(y, x) / math.tau * _AZIMUTH_STEPS) % _AZIMUTH_STEPS
    elevation = round((math.atan2(z, math.hypot(x, y)) / math.pi + 0.5) * _ELEVATION_STEPS)
    return azimuth * _ELEVATION_STEPS + min(elevation, _ELEVATION_STEPS - 1)


def _pack(values: tuple[int, ...], widths: tuple[int, ...]) -> bytes:
    number = 0
    for value, width in zip(values, widths, strict=True):
        if not 0 <= value < 1 << width:
            raise InputError("a frame holds times from 1970 to 2106, and temperatures above -100 °C")
        number = number << width | value
    return number.to_bytes(sum(widths) // 8)
