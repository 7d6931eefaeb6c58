"""Cheap running tests that pick the arrays worth examining. They cry wolf freely; `repair` decides.

A large change makes an array's reports stop matching sounds, which a cumulative sum notices. A small one
leaves them matched but leaning one way, which fading sums of residuals notice. A small step of a clock is
left to `filter_bank.py`.
"""

import math

import numpy as np

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.sampling import is_large
from soundfix.calibrate.state.working_map import NUM_SYMPTOMS, WorkingMap
from soundfix.calibrate.tracking.weather import swamped
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.jit import compiled

MISFIT_ALARM = 5.0  # a log-likelihood ratio
SCREENED_MISFIT = 2 * MISFIT_ALARM  # what a resting map's screen gives, until a turn counts strays again
_SYMPTOM_ALARM = 5.6  # in sigmas; a lasting lean of 0.6 sigma a report reaches it
_CHANGED_STRAY_SHARE = 0.93  # of a changed array's reports; a few still match by chance
_STRAY_SHARE = (0.25, 0.8)  # the bounds on an array's usual share, and in reports
_STRAY_MEMORY = 200.0
_SYMPTOM_FADING = 0.975  # for each matched report
_MAX_SURPRISE = 3.5  # in sigmas; one wild report is no symptom
_LATE_WEIGHT = 0.15  # an untimely report is a stray only if the clock has jumped far
_LARGE_WEIGHT = 0.6  # With full weight, a large map would audit several well arrays a second.
_SYMPTOM_PARTS = [0, 0, 1, 2, 2]  # which of time, bearing and elevation shows each
TIME_SYMPTOMS = slice(2)
DIRECTION_SYMPTOMS = slice(2, None)
_STRAY, _MATCHED, _UNSURE, _LATE = range(4)


def watch(
    settled: Association | None, trusted: Association, followed: Table, working_map: WorkingMap
) -> None:
    """Note what became of reports. `followed` goes with `trusted`'s. Only `settled` shows the strays."""
    # Elevation hardly moves a sound, so the tracker leaves it out and the associator's word is taken.
    upward, upward_sigma = trusted.matches["residual"][:, 2], trusted.matches["sigma"][:, 2]
    aimed = trusted.reports["reliability"] > 0
    upward_root = np.divide(1.0, upward_sigma, out=np.zeros(len(aimed)), where=aimed)
    surprise = np.column_stack([followed["surprise"], np.where(aimed, upward, 0.0) * upward_root])
    roots = np.column_stack([np.sqrt(followed["precision"]), upward_root])

    if settled is not None:
        excused = settled.matches["lasting"] | swamped(settled, working_map)
        outcome = np.where((settled.matches["sound"] == NO_ROW) & ~excused, _STRAY, _UNSURE)
        fits = np.abs(surprise).max(axis=1, initial=0) < _MAX_SURPRISE
        outcome[np.searchsorted(settled.reports["id"], trusted.reports["id"])] = np.where(
            fits, _MATCHED, _STRAY
        )
        present = settled.matches["clock"] == working_map.arrays["clock"][settled.reports["array"]]
        weight = _LARGE_WEIGHT if is_large(working_map) else 1.0
        _count_strays(settled.reports.compress(present), outcome[present], weight, working_map.arrays)

    slopes = np.column_stack([followed["toward"], np.ones(len(followed)), followed["toward"]])
    slopes *= roots[:, _SYMPTOM_PARTS] * followed["weight"][:, None]
    surprise = surprise[:, _SYMPTOM_PARTS].clip(-_MAX_SURPRISE, _MAX_SURPRISE)
    present = followed["clock"] == working_map.arrays["clock"][trusted.reports["array"]]
    arrays = trusted.reports["array"][present].astype(np.int64)
    _sum_symptoms(arrays, slopes[present], surprise[present], working_map.arrays)


def count_late(late: Table, working_map: WorkingMap) -> None:
    """Note `REPORT` rows that were too untimely to be associated."""
    _count_strays(late, np.full(len(late), _LATE), _LATE_WEIGHT, working_map.arrays)


def leaning(arrays: Table) -> Mask:
    """Return, for each array and each of `working_map.NUM_SYMPTOMS`, whether the residuals lean one way."""
    return np.asarray(arrays["symptoms"] ** 2 > _SYMPTOM_ALARM**2 * arrays["symptom_variances"])


@compiled
def _count_strays(reports: Table, outcome: Ints, weight: float, arrays: Table) -> None:
    for i in range(len(reports)):
        array = arrays[reports[i]["array"]]
        if outcome[i] == _UNSURE or array["clock"] == NO_ROW:
            continue
        if array["misfit"] == 0:
            array["since_id"] = reports[i]["id"]
        usual = min(max(array["stray_share"], _STRAY_SHARE[0]), _STRAY_SHARE[1])
        if outcome[i] == _MATCHED:
            gain = math.log((1 - _CHANGED_STRAY_SHARE) / (1 - usual))
        else:
            gain = math.log(_CHANGED_STRAY_SHARE / usual)
        array["misfit"] = max(array["misfit"] + weight * gain, 0.0)
        if outcome[i] != _LATE and array["misfit"] < MISFIT_ALARM:
            array["stray_share"] += ((outcome[i] == _STRAY) - array["stray_share"]) / _STRAY_MEMORY


@compiled
def _sum_symptoms(of_report: Ints, slopes: Floats, surprise: Floats, arrays: Table) -> None:
    for i in range(len(of_report)):
        sums, variances = arrays[of_report[i]]["symptoms"], arrays[of_report[i]]["symptom_variances"]
        for k in range(NUM_SYMPTOMS):
            sums[k] = _SYMPTOM_FADING * sums[k] + slopes[i, k] * surprise[i, k]
            variances[k] = _SYMPTOM_FADING**2 * variances[k] + slopes[i, k] ** 2
