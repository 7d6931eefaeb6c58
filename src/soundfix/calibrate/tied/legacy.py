"""Carries what the estimator knew through the epochs of the two steps, which begin with the present alone.

That is the frame's name and level, the placements and clocks that had ended, the record of changes, and the
kept sounds. The two steps use none of it, so nothing counts twice. After a restart they hold the past.
"""

from dataclasses import replace

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.epochs.publish import is_draft
from soundfix.calibrate.epochs.straying import Straying
from soundfix.calibrate.georeference.tying import SAME_AXES_M
from soundfix.calibrate.state.working_map import array_time_s
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, Frame
from soundfix.model.tables import joined, renumbering

_AGREEING_SHARE = 0.75  # The other arrays may have had wrong ties.
_LEAST_SHARED = 3
_SAME_LEVEL_M = 5.0  # Epochs are stored as differences, so a lesser change of level is let be.


class Legacy:
    """Give it each calibration of the two steps before that is published."""

    def __init__(self, published: Calibration, now_s: float, has_past: bool = True) -> None:
        """Begin from the last epoch of the estimator. Unless it `has_past`, the two steps resume this one."""
        self._last, self._straying = published, Straying(published)
        self._earlier, self._now_s = published if has_past else Calibration(), now_s
        self._rise_m = 0.0
        self._heir = "" if has_past or not published.frames else main_frame(published)[1].name
        self._frame = main_frame(published)[1] if has_past or len(published.sightings) else None
        """As the site knows the frame that the two steps call `_heir`. None once no frame agrees with it."""

    def added_to(self, found: Calibration) -> Calibration:
        """Return a calibration with the legacy, or as it is if none of its frames has the site's axes."""
        names = [frame.name for frame in found.frames]
        if self._frame and self._heir not in names:
            self._find_heir(found)
        # The changes that a refuted survey seemed to show never happened.
        found = _with_changes(found, self._earlier.changes) if self._heir else found
        if self._frame is None:
            return found
        row, last = names.index(self._heir), self._last
        frames = list(found.frames)
        frames[row] = replace(frames[row].named(self._frame.name), num_joins=self._frame.num_joins)
        found = replace(
            _with_past(self._levelled(found, row), row, self._earlier, self._now_s),
            frames=tuple(frames),
            kept_sounds=last.kept_sounds,
            sightings=last.sightings,
            link_delays=last.link_delays,
        )
        self._last = self._straying.noted(found)
        return self._last

    def _levelled(self, found: Calibration, frame: int) -> Calibration:
        """No sound shows the height that all arrays share, so the frame keeps the level that it had."""
        rises_m = _apart_m(self._last, found, frame)[:, 2]
        if len(rises_m) and abs(np.median(rises_m) - self._rise_m) > _SAME_LEVEL_M:
            self._rise_m = float(np.median(rises_m))
        placements = found.placements.copy()
        placements["position_m"][frames_of(found) == frame, 2] += self._rise_m
        return replace(found, placements=placements)

    def _find_heir(self, found: Calibration) -> None:
        """The two steps rename a frame when it takes in another, though ties keep its axes as they were."""
        frame, self._frame = self._frame, None
        if frame and len(found.placements):
            row, heir = main_frame(found)
            if heir.origin_lat_lon == frame.origin_lat_lon is not None and _agree(self._last, found, row):
                self._frame = replace(frame, num_joins=frame.num_joins + bool(self._heir))
                self._heir = heir.name


def main_frame(calibration: Calibration) -> tuple[int, Frame]:
    """Return the frame that has most placements, after its index."""
    row = int(np.bincount(frames_of(calibration), minlength=1).argmax())
    return row, calibration.frames[row]


def frames_of(calibration: Calibration) -> Ints:
    """Return the index of each placement's frame."""
    return np.asarray(calibration.regions["frame"][calibration.placements["region"]], np.int64)


def _agree(last: Calibration, found: Calibration, frame: int) -> bool:
    is_near = np.linalg.norm(_apart_m(last, found, frame)[:, :2], axis=1) < SAME_AXES_M
    return bool(len(is_near) >= _LEAST_SHARED and is_near.mean() >= _AGREEING_SHARE)


def _apart_m(last: Calibration, found: Calibration, frame: int) -> Floats:
    """Return (n, 3): from each present place in a frame to where its array last was."""
    then = last.placements[last.placements["until_s"] == np.inf]
    now = found.placements[(frames_of(found) == frame) & (found.placements["until_s"] == np.inf)]
    _, old, new = np.intersect1d(then["array"], now["array"], return_indices=True)
    return np.asarray(then["position_m"][old] - now["position_m"][new])


def _with_changes(found: Calibration, earlier: Table) -> Calibration:
    changes = found.changes.copy()
    changes["number"] += earlier["number"].max(initial=0)
    return replace(found, changes=joined(earlier, changes))


def _with_past(found: Calibration, frame: int, earlier: Calibration, now_s: float) -> Calibration:
    """Put an earlier epoch's ended placements and clocks before a frame's own, which begin after those."""
    own = np.flatnonzero(frames_of(found) == frame)
    if is_draft(found) or not (len(own) and len(earlier.placements)):
        return found
    is_past = (earlier.placements["until_s"] <= now_s) & ~_are_among(
        earlier.placements, found.placements, "until_s"
    )
    count = max(len(found.arrays), len(earlier.arrays))
    past, placements, clocks = earlier.placements[is_past], found.placements.copy(), found.clocks.copy()
    nearest = KDTree(placements["position_m"][own]).query(past["position_m"])[1]
    past["region"], began_s = placements["region"][own[nearest]], np.full(count, -np.inf)
    np.maximum.at(began_s, past["array"], past["until_s"])
    placements["from_s"] = placements["from_s"].clip(began_s[placements["array"]], placements["until_s"])
    firsts = np.full(count, NO_ROW)
    firsts[placements["array"][own[::-1]]] = len(past) + own[::-1]

    is_running, old = _are_running(earlier, found, now_s), earlier.clocks.copy()
    running = np.full(count, NO_ROW)
    running[old["array"][is_running]] = np.flatnonzero(is_running)
    rows = running[clocks["array"]]
    follows = (rows != NO_ROW) & (np.append(old["boot"], 0)[rows] == clocks["boot"])
    before, after = old[rows[follows]], clocks[follows]
    clocks["from_array_time_s"][follows] = after["from_array_time_s"].clip(
        before["from_array_time_s"], after["until_array_time_s"]
    )
    # The two differ by a time that all clocks share.
    if follows.any():
        old["offset_s"] += np.median(array_time_s(after, now_s) - array_time_s(before, now_s))
    old["placement"] = np.where(
        is_past[old["placement"]], renumbering(is_past)[old["placement"]], firsts[old["array"]]
    )
    is_begun = earlier.placements["from_s"][earlier.clocks["placement"]] <= now_s
    is_known = is_running | _are_among(old, clocks, "boot") & (old["until_array_time_s"] == np.inf)
    old = old[~is_known & is_begun & (old["placement"] != NO_ROW)]

    arrays = found.arrays.copy()
    clocks["placement"] += len(past)
    for name, shift in (("placement", len(past)), ("clock", len(old))):
        arrays[name][arrays[name] != NO_ROW] += shift
    return replace(found, arrays=arrays, placements=joined(past, placements), clocks=joined(old, clocks))


def _are_among(rows: Table, others: Table, column: str) -> Mask:
    known = set(others[["array", column]].tolist())
    return np.array([key in known for key in rows[["array", column]].tolist()], bool)


def _are_running(earlier: Calibration, found: Calibration, now_s: float) -> Mask:
    """Return the earlier clocks that the two steps have taken up, or are to."""
    clocks = earlier.clocks
    boots = np.append(found.arrays["boot"], NO_ROW).take(clocks["array"], mode="clip")
    shown_s = array_time_s(clocks, now_s)
    covers = (clocks["from_array_time_s"] <= shown_s) & (shown_s < clocks["until_array_time_s"])
    return np.asarray(covers & (clocks["boot"] == boots))
