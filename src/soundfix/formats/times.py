"""Times as people write them. A time with no zone is refused, because any guess could be hours out."""

import contextlib
import re
from datetime import UTC, datetime, tzinfo

from soundfix.model.errors import InputError
from soundfix.model.report import MAX_TIME_S

# The years 2017 to 2100 in milliseconds.
_MILLISECONDS = (1.5e12, 4.1e12)
# Years, a spreadsheet's days, and dates without hyphens. As Unix seconds they would all be before 1974.
_BARE_DATES = (1900.0, 1e8)
_NOTABLE_DOUBT_S = 60.0  # a patrol does nothing otherwise for a sound that is misdated by less


def parse_time(text: str) -> float:
    """Return Unix seconds, from Unix seconds or from ISO 8601 with a zone."""
    try:
        time_s = float(text)
    except ValueError:
        return _parse_iso(text)
    if not abs(time_s) <= MAX_TIME_S:
        raise InputError(f"{text!r} is not a time in Unix seconds (is it in milliseconds?)")
    if _BARE_DATES[0] <= time_s < _BARE_DATES[1]:
        raise InputError(
            f"{text!r} looks like a date, or a spreadsheet's day number, and not Unix seconds: "
            "write it as ISO 8601, such as 2027-01-05T18:30:00Z"
        )
    return time_s


def parse_end(text: str) -> float:
    """Return the end of a span, where programs write 9999999999 or more for "no end"."""
    with contextlib.suppress(ValueError):
        if (time_s := float(text)) > MAX_TIME_S and not _MILLISECONDS[0] < time_s < _MILLISECONDS[1]:
            return MAX_TIME_S
    return parse_time(text)


def parse_future(text: str, now_s: float) -> float:
    """Return a time that is yet to come. It may be given from now, in days or hours, such as "90d"."""
    if span := re.fullmatch(r"(\d+(?:\.\d+)?) ?([dh])", text.strip()):
        time_s = round(now_s + float(span[1]) * 3600 * (24 if span[2] == "d" else 1), 3)
    else:
        time_s = parse_time(text)
    if time_s > MAX_TIME_S:
        raise InputError(f"{text[:40]!r} is too far off")
    if time_s <= round(now_s, 3):
        raise InputError(f"{format_time(time_s)} has passed. Give a later time, or a span such as 90d or 12h")
    return time_s


def day_start_s(text: str, zone: tzinfo) -> float | None:
    """Return when a bare date such as 2027-01-05 begins in a zone, or None if the text has another form."""
    if not re.fullmatch("[0-9]{4}-[0-9]{2}-[0-9]{2}", text):
        return None
    try:
        return _within_limits(datetime.fromisoformat(text).replace(tzinfo=zone).timestamp())
    except ValueError:
        raise InputError(f"{text!r} is not a date: the order is year, month, day") from None


def _parse_iso(text: str) -> float:
    try:
        moment = datetime.fromisoformat(text)
    except ValueError:
        raise InputError(
            f"{text!r} is not a time: use Unix seconds, or ISO 8601 such as 2027-01-05T18:30:00Z"
        ) from None
    if moment.tzinfo is None:
        raise InputError(f"{text!r} has no time zone: add Z for UTC, or an offset such as +01:00")
    return _within_limits(moment.timestamp())


def _within_limits(time_s: float) -> float:
    """Programs write the years 1 and 9999 for "no start" and "no end"."""
    return min(max(time_s, -MAX_TIME_S), MAX_TIME_S)


def format_time(time_s: float) -> str:
    """Return ISO 8601 in UTC, to the millisecond."""
    moment = datetime.fromtimestamp(_within_limits(time_s), UTC)
    return moment.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def describe_doubt(earliest_s: float | None, latest_s: float | None, first_s: float, last_s: float) -> str:
    """Return a remark for a ranger if sounds dated from `first_s` to `last_s` may be of another time.

    It is empty if the bounds are unknown, or too near those times to matter to anyone in the field.
    """
    if earliest_s is None or latest_s is None:
        return ""
    if max(first_s - earliest_s, latest_s - last_s) < _NOTABLE_DOUBT_S:
        return ""
    return f"time may be from {format_time(earliest_s)} to {format_time(latest_s)}"
