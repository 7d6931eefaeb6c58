"""The clocks and the air of a past time, on today's map.

A running clock is one straight line through the present, so it is vague a day back, and a clock that ended
long ago is forgotten. Older epochs still have both. They may also have a wrong clock that has since been
corrected, so an older row is taken only where the newer one bears it out. Placements and frames are always
today's, so whatever is solved here can be published as it is.
"""

from dataclasses import replace

import numpy as np

from soundfix.calibrate.state.working_map import SHARED_DRIFT_SIGMA
from soundfix.feed.history import History
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, ClockIndex, Reason, clock_sigma_s
from soundfix.model.tables import equal_pairs, joined

# The epochs in force this long after a sound are consulted, newest first. A clock that was lost may take a
# quiet site a day to find.
LATER_S = (86_400.0, 900.0, 120.0)
_BLURRED_S = 0.01  # a clock this unsure widens an ellipse
STALE_S = 0.25
"""A clock that has run on until it is this unsure is set again by its array's next receipts."""
_FORGOTTEN_S = 29 * 86_400.0  # the calibrator keeps an ended clock a day longer
_SHARP_S = 0.07  # two readings that are so sure between them show how their epochs' times differ
_SIGMAS = 4.0
# A crystal's rate follows its temperature, so its means over two long spans differ by about this at most.
_MOST_BEND = 3e-6
_STEERED_S = 1.0  # site time is kept on the service's clock by shifts of up to this
_FRAMES_APART_S = 0.1  # each frame has its own time, until they join
_ALIKE_S = 0.25  # receipts give one step's size to within this
_SAME_START_S = 5.0  # a row begins this near to the step that is on record for it
_AIR = ("speed_mps", "wind_mps", "air_time_s", "speed_sigma_mps", "wind_sigma_mps")


def as_of(history: History, calibration: Calibration, time_s: float) -> Calibration:
    """Return today's calibration with the best clocks and air that any epoch has for this site time."""
    now_s = history.head().published_s
    for later_s in LATER_S:
        if time_s + later_s < now_s:
            older = history.calibration_at(time_s + later_s)
            clocks = joined(calibration.clocks, _forgotten(calibration, older, now_s))
            clocks, regions = (
                _sharpened(calibration, clocks, older, time_s),
                _aired(calibration, older, time_s),
            )
            calibration = _with_laws(replace(calibration, clocks=clocks, regions=regions), older)
    return calibration


def suited_to(reports: Table, history: History, calibration: Calibration, index: ClockIndex) -> Calibration:
    """Return `as_of` for the reports of one sound. It costs nothing while today's clocks will do."""
    rows, time_s = index.read(reports)
    if not _blurred(reports, calibration.clocks, rows).any():
        return calibration
    known_s = time_s[rows != NO_ROW]
    return as_of(history, calibration, float(np.median(known_s if len(known_s) else reports["received_s"])))


def read_past(reports: Table, history: History, calibration: Calibration) -> Floats:
    """Return each report's site time by the clocks of its own time, or NaN."""
    rows, time_s = ClockIndex(calibration.clocks).read(reports)
    now_s = history.head().published_s
    about_s = np.where(rows == NO_ROW, reports["received_s"], time_s)
    old = about_s < now_s - np.where(rows == NO_ROW, _FORGOTTEN_S, LATER_S[-1])
    chosen = np.flatnonzero(old & _blurred(reports, calibration.clocks, rows))
    stretches = about_s[chosen] // LATER_S[1]
    for stretch in np.unique(stretches):
        own = chosen[stretches == stretch]
        clocks = as_of(history, calibration, float(np.median(about_s[own]))).clocks
        _, time_s[own] = ClockIndex(clocks).read(reports.take(own))
    return time_s


def postdated(reports: Table, clocks: Table, rows: Ints, time_s: Floats, history: History) -> Mask:
    """Return the reports that these rows date after their receipt, although the epoch of that time did not.

    Such a row reaches back past the step that began it. Only while the service's own clock is slow do true
    times come after receipts, and then they do by every epoch. One from before the first clock of its array
    is given the benefit of that doubt, and one from just after a reboot is not.
    """
    ahead_s = time_s - reports["received_s"]
    found = np.asarray(ahead_s > _STEERED_S)
    found[found] = ahead_s[found] > _STEERED_S + reading_error_s(reports[found], clocks, rows[found])
    chosen = np.flatnonzero(found)
    stretches = reports["received_s"][chosen] // LATER_S[-1]
    for stretch in np.unique(stretches):
        own = reports.take(chosen[stretches == stretch])
        then = history.calibration_at(float(own["received_s"].max())).clocks
        then_s = ClockIndex(then).read(own)[1]
        rebooted = np.isnan(then_s) & np.isin(own["array"], then["array"])
        found[chosen[stretches == stretch]] = rebooted | (then_s < own["received_s"] + _STEERED_S / 2)
    return found


def reading_error_s(reports: Table, clocks: Table, rows: Ints) -> Floats:
    """Return how far out these rows' readings of some reports may be, at the most. NaN for NO_ROW."""
    error_s, covered = np.full(len(reports), np.nan), rows != NO_ROW
    error_s[covered] = _error_s(clocks.take(rows[covered]), reports["array_time_s"][covered])
    return error_s


def _error_s(clocks: Table, array_time_s: Floats) -> Floats:
    shared_s = SHARED_DRIFT_SIGMA * (array_time_s - clocks["reference_array_time_s"])
    return np.asarray(_SIGMAS * np.hypot(clock_sigma_s(clocks, array_time_s), shared_s))


def _blurred(reports: Table, clocks: Table, rows: Ints) -> Mask:
    blurred, covered = rows == NO_ROW, rows != NO_ROW
    blurred[covered] = (
        clock_sigma_s(clocks.take(rows[covered]), reports["array_time_s"][covered]) > _BLURRED_S
    )
    return np.asarray(blurred)


def _site_time_s(clocks: Table, array_time_s: Floats) -> Floats:
    since_s = array_time_s - clocks["reference_array_time_s"]
    return np.asarray(array_time_s - clocks["offset_s"] - clocks["drift"] * since_s)


def shown_at(clocks: Table, time_s: float) -> Floats:
    """Return what each `CLOCK` row's line shows at a site time, whether or not the row covers that."""
    since_s = (time_s + clocks["offset_s"] - clocks["reference_array_time_s"]) / (1 - clocks["drift"])
    return np.asarray(clocks["reference_array_time_s"] + since_s)


def _covers(clocks: Table, array_time_s: Floats) -> Mask:
    return np.asarray(
        (clocks["from_array_time_s"] <= array_time_s) & (array_time_s < clocks["until_array_time_s"])
    )


def _forgotten(calibration: Calibration, older: Calibration, now_s: float) -> Table:
    """Return the older epoch's clocks that have been dropped for their age, on today's placements."""
    clocks, today = older.clocks, calibration.clocks
    clocks = clocks[clocks["reference_array_time_s"] - clocks["offset_s"] < now_s - _FORGOTTEN_S]
    old, new = equal_pairs(clocks["array"], today["array"])
    shown_s = clocks["reference_array_time_s"][old]
    same_run = (clocks["boot"][old] == today["boot"][new]) & _covers(today[new], shown_s)
    # A clock that has gone back to 1970 covers those times too, but has yet to show them.
    same_run &= _site_time_s(today[new], shown_s) < now_s
    clocks = np.delete(clocks, old[same_run])
    old, placed = equal_pairs(clocks["array"], calibration.placements["array"])
    time_s, placements = (clocks["reference_array_time_s"] - clocks["offset_s"])[old], calibration.placements
    then = (placements["from_s"][placed] <= time_s) & (time_s < placements["until_s"][placed])
    clocks = clocks[old[then]]
    clocks["placement"] = placed[then]
    # It may have stepped or been moved since, so it is not trusted beyond the end of its place.
    ends_s = placements["until_s"][placed[then]] + clocks["offset_s"]
    clocks["until_array_time_s"] = np.minimum(clocks["until_array_time_s"], ends_s)
    return np.asarray(clocks)


def _sharpened(calibration: Calibration, clocks: Table, older: Calibration, time_s: float) -> Table:
    """Return the clocks, each with the older epoch's line where that is much sharper and agrees."""
    rows, old_rows = equal_pairs(clocks["array"], older.clocks["array"])
    new = clocks[rows]
    old = _stepped(older.clocks[old_rows], new, calibration.changes)
    shown_s = shown_at(new, time_s).clip(
        new["from_array_time_s"], np.nextafter(new["until_array_time_s"], -np.inf)
    )
    sigma_s, apart_s = clock_sigma_s(new, shown_s), _site_time_s(new, shown_s) - _site_time_s(old, shown_s)
    agreed = (new["boot"] == old["boot"]) & _covers(old, shown_s)
    agreed &= np.abs(apart_s) < _STEERED_S + _error_s(new, shown_s) + _error_s(old, shown_s)
    # Round a step, a vague row agrees with the older lines of both sides. Its own began when it did.
    same_start = agreed & (new["from_array_time_s"] == old["from_array_time_s"])
    agreed &= same_start | ~np.isin(rows, rows[same_start])
    sharp = agreed & (np.hypot(sigma_s, clock_sigma_s(old, shown_s)) < _SHARP_S)
    between = (old["reference_array_time_s"] < shown_s) & (shown_s < new["reference_array_time_s"])
    between &= clock_sigma_s(old, shown_s) > STALE_S
    old[between] = _bridged(old[between], new[between], shown_s[between])
    better = agreed & (sigma_s > _BLURRED_S)
    better &= clock_sigma_s(old, shown_s) < np.where(between, sigma_s, sigma_s / 2)
    frames = calibration.regions["frame"][calibration.placements["region"][clocks["placement"][rows]]]
    old_frames = older.regions["frame"][older.placements["region"][old["placement"]]]
    for frame in np.unique(frames[better]):
        own = frames == frame
        apart = own & (old_frames != np.bincount(old_frames[own & better]).argmax())
        old["offset_sigma_s"][apart] = np.hypot(old["offset_sigma_s"][apart], _FRAMES_APART_S)
        # The two epochs differ by a time that all clocks share. The rows that stay take the older one's.
        if (known := own & sharp & ~apart).any():
            clocks["offset_s"][rows[own & agreed]] += np.median(apart_s[known])
    for name in ("reference_array_time_s", "offset_s", "drift", "offset_sigma_s", "drift_sigma", "wander"):
        clocks[name][rows[better]] = old[name][better]
    return clocks


def _stepped(old: Table, new: Table, changes: Table) -> Table:
    """Return an older epoch's rows, each carried across the step that began its new row, if it missed that.

    Clocks that step together go on agreeing, so their lines stay sharp until the step is found. They all get
    the median of their sizes, since each may have been measured by one receipt.
    """
    missed = (old["until_array_time_s"] == np.inf) & (old["first_id"] < new["first_id"])
    missed &= old["from_array_time_s"] < new["from_array_time_s"] - _SAME_START_S
    rows = np.flatnonzero(missed & (old["boot"] == new["boot"]))
    steps = changes[(changes["what"] == Reason.CLOCK_STEPPED) & (np.abs(changes["step_s"]) > _ALIKE_S)]
    own, step = equal_pairs(old["array"][rows], steps["array"])
    rows, steps = rows[own], steps[step]
    began_s = _site_time_s(old[rows], new["from_array_time_s"][rows] - steps["step_s"])
    then = np.abs(began_s - steps["time_s"]) < _SAME_START_S
    rows, sizes_s = rows[then], steps["step_s"][then].astype(float)
    ranked_s = np.sort(sizes_s)
    first, stop = ranked_s.searchsorted([sizes_s - _ALIKE_S, sizes_s + _ALIKE_S])
    low_s, sizes_s, high_s = (ranked_s[first + (stop - first) * quarter // 4] for quarter in (1, 2, 3))
    old["from_array_time_s"][rows] = new["from_array_time_s"][rows]
    for name in ("reference_array_time_s", "offset_s"):
        old[name][rows] += sizes_s
    old["offset_sigma_s"][rows] = np.hypot(old["offset_sigma_s"][rows], (high_s - low_s).clip(_BLURRED_S))
    return old


def _bridged(before: Table, after: Table, shown_s: Floats) -> Table:
    """Return lines through two readings of each clock, for a time between them when it was not heard.

    They need neither reading's rate, which is what puts a line out after days.
    """
    since_s, until_s = shown_s - before["reference_array_time_s"], after["reference_array_time_s"] - shown_s
    bridged, span_s = before.copy(), since_s + until_s
    bridged["reference_array_time_s"], bridged["drift"] = (
        shown_s,
        (after["offset_s"] - before["offset_s"]) / span_s,
    )
    bridged["offset_s"] = before["offset_s"] + bridged["drift"] * since_s
    ends_s = np.hypot(before["offset_sigma_s"] * until_s, after["offset_sigma_s"] * since_s) / span_s
    bend = np.minimum(np.maximum(before["wander"], after["wander"]) * np.sqrt(span_s / 3), _MOST_BEND)
    bridged["offset_sigma_s"] = np.hypot(ends_s, bend * since_s * until_s / span_s)
    return bridged


def _with_laws(calibration: Calibration, older: Calibration) -> Calibration:
    """Return a calibration with an older epoch's laws, if the site has turned busy or quiet since.

    A peak's rates would make ghosts of birdsong, and a quiet site's would take a peak for noise.
    """
    then = {frame.name: frame.by_receipts for frame in older.frames if not frame.surveyed_regions}
    frames = tuple(
        each if each.surveyed_regions else replace(each, by_receipts=then.get(each.name, each.by_receipts))
        for each in calibration.frames
    )
    return (
        calibration
        if frames == calibration.frames
        else replace(calibration, frames=frames, noise=older.noise)
    )


def _aired(calibration: Calibration, older: Calibration, time_s: float) -> Table:
    """Return the regions, each with the older epoch's air if that is nearer in time and in the same axes."""
    regions = calibration.regions.copy()
    for row, old_row in zip(*equal_pairs(regions["number"], older.regions["number"]), strict=True):
        new, old = regions[row], older.regions[old_row]
        same_axes = calibration.frames[new["frame"]].name == older.frames[old["frame"]].name
        if same_axes and abs(old["air_time_s"] - time_s) < abs(new["air_time_s"] - time_s):
            for name in _AIR:
                new[name] = old[name]
    return regions
