"""What located sounds say of a survey: which way each array faces, and whether it is where its tie says."""

from collections import defaultdict, deque
from functools import partial

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.calibrate.state.hearing import Hearing
from soundfix.calibrate.surveyed.headings import judge_headings
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import UNKNOWN_HEADING_RAD

_FEWEST_SIGHTS, _MOST_SIGHTS = 8, 40
_REWEIGHTINGS = 5
_SIGHT_SIGMA_RAD = 0.1  # of one direction against a sound that times alone have placed
_WORST_FIT_RAD = 0.25  # the median misfit; chance directions leave about 1
_LEAST_SPREAD = 0.1  # of the sights' second moment across their main line; with less, either side may be up
# An array near so many sounds, and with as many reports of its own, would have matched this share of them.
_FEWEST_TRIALS, _LEAST_MATCHED = 15.0, 0.2
_TRIALS_MEMORY = 30.0


class Checks:
    """Evidence by array. Each spot should be given once, since its paths' errors repeat."""

    def __init__(self) -> None:
        self._sights: dict[int, deque[Floats]] = defaultdict(partial(deque, maxlen=_MOST_SIGHTS))
        self._unfit: set[int] = set()
        """The arrays whose directions fit no orientation."""
        self._counts: dict[int, Floats] = defaultdict(partial(np.zeros, 3))
        """The sounds made near it, those of them that it reported, and its reports that matched no sound."""

    def orient(self, heard: Hearing, rows: Ints, placements: Table) -> None:
        """Turn the placements of these matched reports to fit their directions, given enough of them."""
        toward = heard.sounds["position_m"][heard.matches["sound"]] - placements["position_m"][rows]
        toward /= np.linalg.norm(toward, axis=1, keepdims=True) + 1e-9
        aimed = heard.reports["reliability"] > 0
        for report, seen in zip(heard.reports[aimed], toward[aimed], strict=True):
            self._sights[int(report["array"])].append(np.array([seen, report["doa"]]))
        for row in np.unique(rows[aimed]).tolist():
            array = int(placements["array"][row])
            sights = np.array(self._sights[array])
            if _are_enough(sights) and not _fit_orientation(sights, placements[row]):
                self._unfit.add(array)

    def presume(self, given: Table, placements: Table) -> None:
        """Orient the placements that have no fit by the survey's own, as far as the sounds bear those out."""
        sights = {array: np.array(each) for array, each in self._sights.items()}
        judged, unfitted = judge_headings(given, sights), placements["num_observations"] == 0
        judged["heading_sigma_rad"][np.isin(judged["array"], list(self._unfit))] = UNKNOWN_HEADING_RAD
        for name in ("frame_from_array", "heading_sigma_rad", "tilt_sigma_rad"):
            placements[name][unfitted] = judged[name][unfitted]

    def misplaced(self, heard: Hearing, rows: Ints, strays: Ints, placements: Table, range_m: float) -> Ints:
        """Return the arrays that report, but not the sounds made within this range of their placements."""
        counts, sounds_m = np.zeros((len(placements), 3)), heard.sounds["position_m"]
        counts[:, 0] = KDTree(sounds_m).query_ball_point(
            placements["position_m"], range_m, return_length=True
        )
        counts[:, 1] = np.bincount(rows[heard.matches["range_m"] < range_m], minlength=len(placements))
        counts[:, 2] = np.bincount(strays, minlength=len(placements))
        for row in np.flatnonzero(counts.any(axis=1)).tolist():
            known = self._counts[int(placements["array"][row])]
            known *= np.exp(-counts[row, 0] / _TRIALS_MEMORY)
            counts[row] = known[:] = known + counts[row]
        trials, matched, unmatched = counts.T
        failed: Mask = (np.minimum(trials, unmatched) >= _FEWEST_TRIALS) & (matched < _LEAST_MATCHED * trials)
        return np.asarray(placements["array"][failed], np.int64)


def _are_enough(sights: Floats) -> bool:
    """`sights` is (n, 2, 3): unit vectors toward sounds in the frame, and as the array reported them."""
    spread = min(np.linalg.eigvalsh(each.T @ each)[1] for each in (sights[:, 0], sights[:, 1]))
    return len(sights) >= _FEWEST_SIGHTS and bool(spread >= _LEAST_SPREAD * len(sights))


def _fit_orientation(sights: Floats, placement: Table) -> bool:
    """Turn a placement to fit its sights. Return False, and leave it unfitted, if no turn does."""
    toward, doa, weights = sights[:, 0], sights[:, 1], np.ones(len(sights))
    for _ in range(_REWEIGHTINGS):
        turn = Rotation.align_vectors(toward, doa, weights)[0]
        misfit_rad = np.linalg.norm(turn.apply(doa) - toward, axis=1)
        weights = 1 / (1 + (misfit_rad / _SIGHT_SIGMA_RAD) ** 2)
    if np.median(misfit_rad) > _WORST_FIT_RAD:
        placement["num_observations"] = 0
        return False
    placement["frame_from_array"], placement["num_observations"] = turn.as_matrix(), len(sights)
    placement["heading_sigma_rad"] = _SIGHT_SIGMA_RAD / np.sqrt(weights.sum())
    placement["tilt_sigma_rad"] = _SIGHT_SIGMA_RAD / np.sqrt(_LEAST_SPREAD * weights.sum())
    return True
