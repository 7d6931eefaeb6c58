"""How fast an archive grows, and how long its disk will last."""

import math
import shutil

import msgspec
import numpy as np

from soundfix.store.archive.checks import archive_bytes
from soundfix.store.archive.reader import Archive
from soundfix.store.segments.directory import DAY_S, Column, Series

_MEASURED_DAYS = 7  # So many even out a week's rhythm.
_LEAST_MEASURED_S = 3600.0  # A new site's first minutes, which may bring a backlog, count as an hour.


class Room(msgspec.Struct, kw_only=True):
    """One node's disk."""

    archive_bytes: int
    """The size of the site's whole archive."""
    free_bytes: int
    bytes_a_day: int
    """What has lately been added, before any deletion."""
    days_until_full: float | None
    """At that rate, under the limit in force. None if the archive will not grow."""


def measure_room(archive: Archive, days: int | None) -> Room:
    """Return the outlook, if reports are kept for so many days, or for ever."""
    with archive.snapshot():
        now_s, size = archive.state().active_s, archive_bytes(archive)
        began_s = min(_first_s(archive, Series.REPORTS), now_s)
        span_s = min(max(now_s - began_s, _LEAST_MEASURED_S), _MEASURED_DAYS * DAY_S)
        rates = {series: _bytes_since(archive, series, now_s - span_s) * DAY_S / span_s for series in Series}
    free, rate = shutil.disk_usage(archive.path).free, sum(rates.values())
    # Once the limit is reached, only the lines add to the archive, and at worst all the districts' versions.
    lasting = rates[Series.LINES] + rates[Series.VERSIONS]
    growing_days = math.inf if days is None else max(days + 1 - (now_s - began_s) / DAY_S, 0.0)
    until_full = free / rate if rate else None
    if until_full is not None and until_full > growing_days:
        until_full = growing_days + (free - rate * growing_days) / lasting if lasting else None
    return Room(
        archive_bytes=size,
        free_bytes=free,
        bytes_a_day=round(rate),
        days_until_full=until_full and round(until_full, 1),
    )


def _first_s(archive: Archive, series: Series) -> float:
    directories = (archive.blocks.directory(series, sealed=sealed) for sealed in (False, True))
    return float(min(each.ranges(Column.STORED_S)[1].min(initial=np.inf) for each in directories))


def _bytes_since(archive: Archive, series: Series, since_s: float) -> float:
    """The bytes of a segment are taken to have come evenly through its time."""
    total = 0.0
    for sealed in (False, True):
        directory = archive.blocks.directory(series, sealed=sealed)
        rows, lows_s, highs_s = directory.ranges(Column.STORED_S)
        sizes = directory.units["size"]
        weights = sizes[rows] / np.bincount(rows)[rows]
        if len(rows):
            shares = np.clip((highs_s + 1 - since_s) / (highs_s + 1 - lows_s), 0, 1)
            # The open blocks of lines have no times of their own, and go by those of their index.
            total += float(sizes.sum() * np.average(shares, weights=weights))
    return total
