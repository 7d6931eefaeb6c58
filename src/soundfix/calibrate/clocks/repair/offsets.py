"""Finds many clocks' offsets at once, where each is known to a tenth of a second and its array's place well.

That is enough to group reports by their directions. The groups sharpen the clocks, and those the groups.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import cg

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.judge import PLACE_PRECISION, judge_sound, rows_by_sound
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW

# Errors have a Student-t law with these degrees of freedom, as in `tracking.judge`.
_DOF = 4.0
_REWEIGHTINGS = 5
_NUM_UNKNOWNS = len(PLACE_PRECISION) + 3  # of a sound: its place and time, and its gust
_SHARED_STEP_S = 0.3  # Receipts show any step that is much larger.
_OVERFIT = 1.5  # a clock's sigma is first reckoned as if its neighbours were right


@dataclass(frozen=True, slots=True, eq=False)
class Offsets:
    """What was added to some clocks, with its error, and the sounds that it was found by."""

    steps_s: Floats
    sigmas_s: Floats
    landmarks: Table


def sharpen(
    reports: Table,
    draft: WorkingMap,
    rows: Ints,
    sigmas_s: Sequence[float],
    effort: Effort,
    *,
    prior_s: float | None = None,
    stepped: bool = False,
) -> Offsets:
    """Correct some clock rows of a draft. The reports are associated once with each sigma for those clocks.

    Their real error is `prior_s`, or else the first sigma. If some may have `stepped` alike, the size of that
    step is a further unknown. A prior that took the steps of a district to be independent would pull their
    mean to nothing, and a few sounds cannot keep that from tilting all the clocks.
    """
    steps_s, prior_s = np.zeros(len(rows)), prior_s or sigmas_s[0]
    for sigma_s in sigmas_s:
        draft.restate_clocks(rows, offset_sigma_s=sigma_s)
        association = Association.of(reports, draft, effort).trusted()
        landmarks = association.landmarks(draft)
        effort.spend(Task.LEARN_REPORT, _REWEIGHTINGS * len(association.reports))
        groups = _two_groups(steps_s) if stepped else np.zeros((len(rows), 0))
        more_s, errors_s = _solve(association, landmarks, draft, rows, steps_s, prior_s, groups)
        draft.shift_clocks(rows, more_s)
        steps_s = steps_s + more_s
    # Judging the sounds moves them to where the final clocks put them.
    _linearised(association, landmarks, draft)
    return Offsets(steps_s, np.minimum(_OVERFIT * errors_s, prior_s), landmarks)


def _two_groups(steps_s: Floats) -> Floats:
    """Return (clocks, groups): which of two groups each step is in, by Otsu's threshold, or no groups."""
    ordered_s, num_low = np.sort(steps_s), np.arange(1, len(steps_s))
    between = np.cumsum(ordered_s - ordered_s.mean())[:-1] ** 2 / (num_low * num_low[::-1])
    if not between.any():
        return np.zeros((len(steps_s), 0))
    is_high = steps_s > ordered_s[between.argmax()]
    return np.column_stack([~is_high, is_high]).astype(float)


def _linearised(
    association: Association, landmarks: Table, working_map: WorkingMap
) -> tuple[Table, Ints, Floats]:
    """Return the `FOLLOWED` rows in order of sound, each one's sound, and its lines of `judge_sound`."""
    rows, order, starts = rows_by_sound(association, landmarks, working_map)
    systems = [
        judge_sound(
            each,
            working_map.regions[each["region"]],
            order[starts[j] : starts[j + 1]],
            rows,
            working_map.clocks,
        )[0]
        for j, each in enumerate(landmarks)
    ]
    return (
        rows[order],
        association.matches["sound"][order],
        np.concatenate([np.zeros((0, 2, _NUM_UNKNOWNS + 2)), *systems]),
    )


def _solve(
    association: Association,
    landmarks: Table,
    working_map: WorkingMap,
    rows: Ints,
    taken_s: Floats,
    prior_s: float,
    groups: Floats,
) -> tuple[Floats, Floats]:
    """Return further steps for clocks that have `taken_s` some, and their errors, by robust least squares."""
    if not len(landmarks):
        return -taken_s, np.full(len(rows), prior_s)
    followed, sound, system = _linearised(association, landmarks, working_map)
    column = np.full(len(working_map.clocks), NO_ROW)
    column[rows] = np.arange(len(rows))
    free = np.flatnonzero((column := column[followed["clock"]]) != NO_ROW)
    lines = system.reshape(-1, _NUM_UNKNOWNS + 2)
    slopes, errors, variances = lines[:, :-2], lines[:, -2], lines[:, -1].copy()
    variances[2 * free] = followed["variance"][free, 0]
    by_clock = sparse.csr_array((np.ones(len(free)), (2 * free, column[free])), (len(lines), len(rows)))
    # The unknowns are each clock's own step, and then the step that each group shares.
    shares = sparse.hstack([sparse.eye_array(len(rows)), sparse.csr_array(groups)], format="csr")
    by_clock, sizes = by_clock @ shares, groups.sum(axis=0).clip(1)
    own_s = np.append(taken_s - groups @ (taken_s @ groups / sizes), np.zeros(len(sizes)))
    priors_s = np.append(np.full(len(rows), prior_s), np.full(len(sizes), _SHARED_STEP_S))
    by_sound = sparse.bsr_array((slopes[:, None], np.repeat(sound, 2), np.arange(len(lines) + 1))).tocsr()
    air = working_map.regions[landmarks["region"]]
    priors = np.column_stack(
        [np.tile(PLACE_PRECISION, (len(air), 1)), 1 / (air["variance"] + air["gust_variance"])]
    )
    starts, diagonal = 2 * np.searchsorted(sound, np.arange(len(air))), np.arange(len(air) + 1)
    precisions = 1 / variances
    for _ in range(_REWEIGHTINGS):
        normals = np.add.reduceat(precisions[:, None, None] * slopes[:, :, None] * slopes[:, None], starts)
        covariances = np.linalg.inv(normals + priors[:, None] * np.eye(_NUM_UNKNOWNS))
        solve_sounds = sparse.bsr_array((covariances, diagonal[:-1], diagonal)).tocsr() @ (
            by_sound.T * precisions
        )
        weighted = by_clock.T * precisions
        # Each sound's own unknowns are eliminated, which leaves one equation for each clock.
        reduced = weighted - weighted @ by_sound @ solve_sounds
        normal = reduced @ by_clock + sparse.diags_array(1 / priors_s**2)
        steps_s = cg(normal, reduced @ errors - own_s / priors_s**2)[0]
        left = errors - by_clock @ steps_s
        precisions = (_DOF + 1) / (_DOF * variances + (left - by_sound @ (solve_sounds @ left)) ** 2)
    return shares @ steps_s, normal.diagonal()[: len(rows)] ** -0.5
