"""Says whether the arrays round two events at one spot had a cause to report only one of them each.

Without such a cause the events are copies of one sound. Two causes leave a trace: a report that the radio
lost leaves a gap in its array's counter, and a dead time silences exactly the arrays that heard the first.
Whatever the cause, receipts may show that the clocks agree, and so that the sounds were made apart.
"""

import math

import numpy as np

from soundfix.feed.history import History
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import NO_ROW, clock_sigma_s
from soundfix.model.location import Location
from soundfix.model.tables import equal_pairs
from soundfix.site.epochs.epoch import Epoch

# An array's neighbouring reports are sought this far either side, which spans the usual heartbeat.
_AROUND_S = 60.0
# Of the arrays that gave no report of a sound at the spot of one that they heard, this share had made one.
_LOST_SHARE = 0.8
# A cause must be this much likelier than chance, in log odds, since a copy that is left is a twin.
_LEAST_LOG_ODDS = 3.0
# Arrays' dead times differ by about this factor from the site's.
_DEAD_MARGIN = 1.5
# Among pairs of arrays, one that heard the first sound is the nearer in at least this share, if it was faint.
_NEARER_SHARE = 0.9
# Detectors are deaf for no longer than this. Arrays make a ring if it has no wider gap than the next, and
# it is no chance if they could have been divided in so many ways.
_LONGEST_DEAD_S = 1.5
_WIDEST_GAP_RAD = math.radians(120.0)
_LEAST_DIVISIONS = 1000
# Receipts rule out a step if they are this many sigmas from it, and within this share of it from none.
_STEP_SIGMAS, _STEP_SHARE = 5.0, 0.25
# Two gateways' usual delays may differ by this sigma, which no number of reports averages away.
_GATEWAY_SIGMA_S = 0.05
# A link may have changed by less than this since the last sound, unseen.
_LEAST_GAP_S = 0.3
# Two groups of arrays on one link differ by less than this, through their own lags.
_ALIKE_LINKS_S = 0.2
# Reports that all took longer than this to come were queued, so their receipts show nothing.
_BACKLOG_S = 15.0
# An array's live reports that come within this of each other have also taken as long, to within this.
_BURST_S = 4.0
# Three sigmas of a median are about so many median deviations, over the root of the count.
_MEDIAN_SCATTERS = 5.0
_FEWEST_HEARERS = 2  # One may have heard only an echo.


def were_lost(first: Table, second: Table, history: History) -> bool:
    """Return whether counters skip just where each array's report of the other event would be.

    `first` and `second` are the reports of the earlier event and of the later. Skips elsewhere in the same
    counters show how often that happens by chance, or by the way in which the firmware counts.
    """
    received_s = np.sort(np.concatenate([first["received_s"], second["received_s"]]))
    spans_s = np.split(received_s, np.flatnonzero(np.diff(received_s) > 2 * _AROUND_S) + 1)
    arrays = np.concatenate([first["array"], second["array"]])
    near = history.of(np.unique(arrays))
    parts = (near.reports_around(each[0] - _AROUND_S, each[-1] + _AROUND_S) for each in spans_s)
    reports = np.concatenate([part[np.isin(part["array"], arrays)] for part in parts])
    reports = reports[np.lexsort((reports["array_time_s"], reports["boot"], reports["array"]))]
    before, after = reports[:-1], reports[1:]
    steps = after["seq"] - before["seq"]
    counted = (after["array"] == before["array"]) & (after["boot"] == before["boot"]) & (steps > 0)
    between = np.isin(before["id"], first["id"]) | np.isin(after["id"], second["id"])
    skipped, elsewhere = steps[counted & between] > 1, steps[counted & ~between] > 1
    chance = min((elsewhere.sum() + 0.5) / (len(elsewhere) + 2), _LOST_SHARE)
    log_odds = np.where(skipped, math.log(_LOST_SHARE / chance), math.log((1 - _LOST_SHARE) / (1 - chance)))
    return bool(log_odds.sum() > _LEAST_LOG_ODDS)


def were_deaf(earlier: Location, first: Table, second: Table, apart_s: float, epoch: Epoch) -> bool:
    """Return whether a faint sound left its arrays deaf to a louder one, which only those beyond reported.

    Past the dead time that has been learned, those must make a ring. Stepped clocks are mixed among the rest,
    or lie to one side.
    """
    is_in_dead_time = apart_s <= _DEAD_MARGIN * epoch.calibration.noise.dead_s
    if not is_in_dead_time and apart_s > _LONGEST_DEAD_S:
        return False
    paths_m = [_paths_m(each, earlier, epoch) for each in (first, second)]
    near_m, far_m = (np.linalg.norm(each, axis=1) for each in paths_m)
    if np.count_nonzero(near_m[:, None] < far_m) <= _NEARER_SHARE * len(first) * len(second):
        return False
    num_divisions = math.comb(len(first) + len(second), len(first))
    return is_in_dead_time or (num_divisions > _LEAST_DIVISIONS and _surround(paths_m[1]))


def _surround(paths_m: Floats) -> bool:
    """Return whether (n, 3) paths from one spot leave no wide gap round it."""
    ways_rad = np.sort(np.arctan2(paths_m[:, 1], paths_m[:, 0]))
    return bool(np.diff(ways_rad, append=ways_rad[0] + 2 * math.pi).max() < _WIDEST_GAP_RAD)


def were_received_apart(first: Table, second: Table, apart_s: float, epoch: Epoch) -> bool:
    """Return whether the reports of two events of one epoch took equally long to come.

    Those of two copies are received together, so the earlier one's seem slower by the time between them.
    A clock that was itself set by receipts shows nothing.
    """
    calibration, delays_s, variance = epoch.calibration, [], _GATEWAY_SIGMA_S**2
    if any(frame.by_receipts for frame in calibration.frames):
        return False
    for reports in (first, second):
        rows, times_s = epoch.clock_index.read(reports)
        if (rows == NO_ROW).any() or calibration.clocks["rough"][rows].any():
            return False
        delays_s.append(reports["received_s"] - times_s)
        variance += delays_s[-1].var(ddof=1) / len(reports)
        variance += clock_sigma_s(calibration.clocks[rows], reports["array_time_s"]).max() ** 2
    step_s = delays_s[0].mean() - delays_s[1].mean()
    return bool(abs(step_s) < _STEP_SHARE * apart_s and apart_s - step_s > _STEP_SIGMAS * math.sqrt(variance))


def were_queued(reports: Table, history: History) -> bool:
    """Return whether most of some reports came in a burst, with others that their arrays made far apart.

    Their receipts then say nothing of when they were made. This needs no clock but the array's own.
    """
    middle_s, own = float(np.median(reports["received_s"])), reports[:, None]
    others = history.reports_around(middle_s - _BURST_S, middle_s + _BURST_S)
    others = others[np.isin(others["array"], reports["array"])]
    slower_s = (others["received_s"] - own["received_s"]) - (others["array_time_s"] - own["array_time_s"])
    alike = (others["array"] == own["array"]) & (others["boot"] == own["boot"])
    return bool((alike & (np.abs(slower_s) > _BURST_S)).any(axis=1).mean() > 0.5)


def were_timed_apart(first: Table, second: Table, apart_s: float, epochs: tuple[Epoch, Epoch]) -> bool:
    """Return whether two events' reports came further apart than their arrays' links explain.

    Where clocks follow receipts, a slower link makes copies. But it holds up every sound alike, so the kept
    sounds that both groups of arrays heard show whether their links are alike. If not, the gap may have
    grown since: sounds that it splits in two are not kept whole, so the kept ones understate it.
    """
    # The present calibration is passed with the number 0.
    newest = max(epochs, key=lambda each: each.number or math.inf)
    if apart_s < _LEAST_GAP_S or not len(newest.calibration.sightings):
        return False
    delays_s = [
        reports["received_s"] - epoch.clock_index.read(reports)[1]
        for reports, epoch in zip((first, second), epochs, strict=True)
    ]
    if not all(each.min() < _BACKLOG_S for each in delays_s):
        return False
    links_s = _lags_s(second, newest) - _lags_s(first, newest)
    links_s = links_s[np.isfinite(links_s)]
    left_s = apart_s + np.median(delays_s[1]) - np.median(delays_s[0]) - links_s
    scatter_s = np.median(np.abs(np.concatenate([each - np.median(each) for each in delays_s])))
    least_s = max(apart_s / 2, _MEDIAN_SCATTERS * scatter_s * math.sqrt(1 / len(first) + 1 / len(second)))
    return bool(2 * np.count_nonzero((left_s > least_s) & (np.abs(links_s) < _ALIKE_LINKS_S)) > len(left_s))


def _lags_s(reports: Table, epoch: Epoch) -> Floats:
    """Return how late by their receipts these reports' clocks had each kept sound; NaN if few heard it."""
    calibration, rows = epoch.calibration, epoch.clock_index.read(reports)[0]
    clocks, seen = calibration.clocks[rows[rows != NO_ROW]], calibration.sightings
    sighting, clock = equal_pairs(seen["array"], clocks["array"])
    clocks, seen = clocks[clock], seen[sighting]
    # A link may have changed wherever a clock began or ended.
    own = (seen["boot"] == clocks["boot"]) & (seen["array_time_s"] >= clocks["from_array_time_s"])
    own &= seen["array_time_s"] < clocks["until_array_time_s"]
    sounds, lags_s = calibration.kept_sounds[seen["sound"]], np.full(len(calibration.kept_sounds), np.nan)
    paths_m = calibration.placements["position_m"][clocks["placement"]] - sounds["position_m"]
    due_s = sounds["time_s"] + np.linalg.norm(paths_m, axis=1) / sounds["air_mps"][:, 0]
    late_s = seen["array_time_s"] - seen["lead_s"] - due_s
    for sound in np.flatnonzero(np.bincount(seen["sound"][own]) >= _FEWEST_HEARERS):
        lags_s[sound] = np.median(late_s[own & (seen["sound"] == sound)])
    return np.asarray(lags_s + _link_s(clocks, calibration.link_delays))


def _link_s(clocks: Table, links: Table) -> float:
    """Return the usual delay that has been taken off some clocks' receipts, as that of a changed link."""
    keys = ["array", "boot", "first_id"]
    links_s = dict(zip(links[keys].tolist(), links["link_s"].tolist(), strict=True))
    return float(np.median([links_s.get(key, 0.0) for key in clocks[keys].tolist()] or [0.0]))


def _paths_m(reports: Table, line: Location, epoch: Epoch) -> Floats:
    """Return (n, 3): the paths from a line's position to those reports that the epoch can read."""
    calibration, rows = epoch.calibration, epoch.clock_index.read(reports)[0]
    places_m = calibration.placements["position_m"][calibration.clocks["placement"][rows[rows != NO_ROW]]]
    return np.asarray(places_m - (line.x, line.y, line.z))
