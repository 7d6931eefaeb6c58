"""Measures how far the clocks have lately been out, beyond what their receipts and sightings admit.

A link that turns slightly slower, or a slight step of some clocks, is lost in the radio's own spread. Sounds
show it by standing twice, or by reports that point the right way but come too early, which no echo does.
The figures behind the limits are in journal/link-or-clock.md.
"""

from itertools import pairwise

import numpy as np

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.tied.evidence import AZIMUTH, SPOT_M, TIME, Evidence
from soundfix.model.arrays import Mask, Table

_SOUNDS = 20  # Only some sounds reach arrays on both links, so this many of the newest are asked.
_QUIET_S = 1800.0  # If so many come within this time, they keep the clocks right themselves.
_SETTLED_SIGHTINGS = 3  # With fewer, a station's lag may be an echo's.
_LONGEST_S = 0.5  # Receipts show a greater change.
_TWIN_M = 100.0
_TWIN_SHARE = 0.2  # Twins have fewer of their hearers in common, whereas a volley's shots have most.
_AIMED_RAD = 0.2
_FEWEST_ARRAYS = 4  # Fewer that are early may have wrong ties.
# Of so many sounds' sightings, right clocks make a smaller share than this early by so many sigmas. Near
# the border between two links a few are very early. On it, the sound's fit leaves many that are slightly so.
_EARLY_TESTS = (_SOUNDS, 0.03, 3.0), (8, 0.05, 2.0)
COVERED_SHARE = 0.6  # Neighbours are out alike, so only this share of the gap, as a sigma, covers a fix.


def unsteadiness_s(evidence: Evidence) -> float:
    """Return the sigma to add to every present clock, which is 0 unless recent sounds show a gap."""
    if not len(sounds := evidence.sounds[-_SOUNDS:]) or np.ptp(sounds["time_s"]) < _QUIET_S:
        return 0.0
    gaps_s = [_early_s(evidence, *test) for test in _EARLY_TESTS]
    return COVERED_SHARE * max(*gaps_s, float(sounds["twin_s"].max()))


def note_twins(evidence: Evidence, heard: Association) -> None:
    """Give the newest kept sounds the gap of any twins at their spots, as among a volley's later shots."""
    stations, sounds, arrays = evidence.stations, heard.sounds, heard.reports["array"]
    is_settled = np.isin(arrays, stations["array"][_are_settled(stations) & (stations["until_s"] == np.inf)])
    rows = np.flatnonzero(heard.mean(is_settled.astype(float)) > 1 / 2)
    rows = rows[np.argsort(sounds["time_s"][rows])]
    for kept in evidence.sounds[-_SOUNDS:]:
        apart_m = np.linalg.norm((sounds["position_m"][rows] - kept["position_m"])[:, :2], axis=1)
        for first, second in pairwise(rows[apart_m < _TWIN_M]):
            gap_s = sounds["time_s"][second] - sounds["time_s"][first]
            own, other = (arrays[heard.matches["sound"] == row] for row in (first, second))
            if gap_s < _LONGEST_S and np.isin(own, other).mean() < _TWIN_SHARE:
                kept["twin_s"] = max(kept["twin_s"], gap_s)


def _early_s(evidence: Evidence, num_sounds: int, least_share: float, least_sigmas: float) -> float:
    """Return how early the earliest sighting was, or 0 if the early ones are few or all of one spot."""
    seen = evidence.seen[evidence.seen["sound"].searchsorted(len(evidence.sounds) - num_sounds) :]
    seen = seen[_are_settled(evidence.stations)[seen["station"]]]
    sigmas_s = np.sqrt((seen["noise"] + seen["station_variance"] + seen["sound_variance"])[:, TIME])
    early_s = seen["surprise"][:, TIME]
    is_early = (early_s > least_sigmas * sigmas_s) & (early_s < _LONGEST_S)
    is_early &= np.abs(seen["surprise"][:, AZIMUTH]) < _AIMED_RAD
    if len(np.unique(seen["array"][is_early])) < _FEWEST_ARRAYS or is_early.mean() < least_share:
        return 0.0
    spots_m = evidence.sounds["position_m"][seen["sound"][is_early], :2]
    return float(early_s[is_early].max() * (np.ptp(spots_m, axis=0).max() > SPOT_M))


def _are_settled(stations: Table) -> Mask:
    return np.asarray(stations["placed"] & (stations["num_direct"] >= _SETTLED_SIGHTINGS))
