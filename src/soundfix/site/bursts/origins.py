"""Asks whether any place at all, inside the site or outside, explains a burst by the present map.

The locator gives no position to many sounds that a right map does explain: those from far off, and those
that it cannot tell from a noise. Only a burst that fits nowhere speaks against the map.
See journal/bugs/right-map-is-degraded.md.
"""

from enum import Enum, auto

import numpy as np

from soundfix.locate.any_source import FAR_NATS, likeliest_source, places_m
from soundfix.model.arrays import Ints, Table
from soundfix.site.bursts.readings import read_by_map
from soundfix.site.epochs.epoch import Epoch, geolocate
from soundfix.site.feed.earshot import EARSHOT_M

_EXPLAINED_SHARE = 0.75  # The rest of a sound's hearers may have reported only an echo or a stray.
_FEWEST_HEARERS = 6  # Fewer fit some second place, or some far one, by chance.
_MOST_REPORTS = 100
_FARTHEST_M = 5000.0  # A detector in a forest hardly reports a gun from further off.


class Origin(Enum):
    NEAR = auto()
    """One or two places explain it, and it may be within earshot of the arrays."""
    FAR = auto()
    NOWHERE = auto()


def origin_of(reports: Table, hearers: Ints, epoch: Epoch, *, has_onset: bool) -> Origin:
    """Judge a burst's `REPORT` rows. The map should account for the `hearers`. A saw has no common onset."""
    read, placements = read_by_map(reports, epoch), epoch.calibration.placements
    if not len(read):
        return Origin.NOWHERE
    # An array on another map cannot gainsay this one.
    frame = np.bincount(read["frame"]).argmax()
    kept = read[read["frame"] == frame][:_MOST_REPORTS]
    wanted = _EXPLAINED_SHARE * len(np.setdiff1d(hearers, np.setdiff1d(read["array"], kept["array"])))
    near, far = (likeliest_source(kept, EARSHOT_M, is_far, has_onset) for is_far in (False, True))
    if far.nats > near.nats + FAR_NATS and len(far.arrays) >= max(wanted, _FEWEST_HEARERS):
        own = placements[epoch.calibration.regions["frame"][placements["region"]] == frame]
        return Origin.FAR if np.abs(places_m(own) - far.place_m).min() > EARSHOT_M else Origin.NEAR
    first = max(near, far, key=lambda source: source.nats)
    count, rest = len(first.arrays), kept[~np.isin(kept["array"], first.arrays)]
    if count < wanted and len(rest) >= _FEWEST_HEARERS:
        second = likeliest_source(rest, EARSHOT_M, False, has_onset)
        # Two guns that are nearer would share their hearers. Such a pair is one sound on a broken map.
        if len(second.arrays) >= _FEWEST_HEARERS and abs(second.place_m - first.place_m) > EARSHOT_M:
            count += len(second.arrays)
    return Origin.NEAR if count >= wanted else Origin.NOWHERE


def far_lat_lon(reports: Table, epoch: Epoch) -> tuple[float, float] | None:
    """Return roughly where the `REPORT` rows of a bang from `Origin.FAR` are from, if their map is tied."""
    read = read_by_map(reports, epoch)
    frame = np.bincount(read["frame"]).argmax()
    read = read[read["frame"] == frame][:_MOST_REPORTS]
    # A front that is nearly flat shows its bearing, and hardly its range.
    middle_m = places_m(read).mean()
    way_m = likeliest_source(read, EARSHOT_M, True, True).place_m - middle_m
    place_m = middle_m + way_m * min(_FARTHEST_M / abs(way_m), 1.0)
    lat, lon, _ = geolocate(epoch.calibration.frames[frame], place_m.real, place_m.imag)
    return None if lat is None or lon is None else (lat, lon)


def sole_place_m(reports: Table, epoch: Epoch) -> complex | None:
    """Return the place of any one bang that nearly all the arrays of some `REPORT` rows heard."""
    read = read_by_map(reports, epoch)[:_MOST_REPORTS]
    if (count := len(np.unique(read["array"]))) < _FEWEST_HEARERS or np.ptp(read["frame"]):
        return None
    found = likeliest_source(read, EARSHOT_M, False, True)
    return found.place_m if len(found.arrays) >= max(_FEWEST_HEARERS, _EXPLAINED_SHARE * count) else None
