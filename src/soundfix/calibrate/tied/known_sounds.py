"""Finds a crew's test sounds among the sounds and the reports, so that their noted places become priors."""

from collections.abc import Sequence

import numpy as np

from soundfix.calibrate.tied.evidence import SOUND, Evidence
from soundfix.calibrate.tied.stations import present
from soundfix.model import earth
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW, ClockIndex, clock_sigma_s
from soundfix.model.fix_error import own_sigma_m
from soundfix.model.known_sound import KnownSound

NOTED = np.dtype([("from_s", "f8"), ("until_s", "f8"), ("fix_m", "f8", 2), ("fix_sigma_m", "f8")])
"""A test sound in the frame, and the span of time in which it was made."""

_SLACK_S = 3.0  # Site time may differ by this much from the crew's watch, however exact that is.
_SAME_SIGMAS = 4.0  # A located sound that is farther than this from the noted place is another.
_LEAST_SIGMA_M = 8.0  # With the doubt of its map, no located sound is surer than this.
_REACH_HALF_RANGES = 1.5
_FEWEST_HEARERS = 2  # So many reports that agree on its time show a test sound that nothing has located.
_AGREES_SIGMAS = 3.0


def noted(sounds: Sequence[KnownSound], origin: tuple[float, float]) -> Table:
    """Return a `NOTED` row for each."""
    rows = np.zeros(len(sounds), NOTED)
    given = [(each.lat, each.lon, each.accuracy_m, each.time, each.time_accuracy_s) for each in sounds]
    lat, lon, accuracy_m, time_s, doubt_s = np.reshape(given, (-1, 5)).T
    rows["fix_m"], rows["fix_sigma_m"] = (
        np.column_stack(earth.projection(origin)(lon, lat)),
        own_sigma_m(accuracy_m),
    )
    rows["from_s"], rows["until_s"] = time_s - doubt_s - _SLACK_S, time_s + doubt_s + _SLACK_S
    return rows


def pin(sounds: Table, tests: Table) -> tuple[Ints, Table]:
    """Give each test sound's place to the located sound that it is. Return the changed rows, and the rest.

    The rest are the test sounds in whose span of time no sound has been located within earshot.
    """
    before, order = sounds[["fix_m", "fix_sigma_m"]].copy(), np.argsort(sounds["time_s"], kind="stable")
    sounds["fix_m"], sounds["fix_sigma_m"] = 0.0, 0.0
    starts, stops = (np.searchsorted(sounds["time_s"][order], tests[end]) for end in ("from_s", "until_s"))
    found = np.zeros(len(tests), bool)
    for row in np.flatnonzero(stops > starts).tolist():
        test, rows = tests[row], order[starts[row] : stops[row]]
        sigmas_m = np.hypot(np.maximum(sounds["sigma_m"][rows], _LEAST_SIGMA_M), test["fix_sigma_m"])
        apart = np.linalg.norm(sounds["position_m"][rows, :2] - test["fix_m"], axis=1) / sigmas_m
        if apart.min() < _SAME_SIGMAS:
            nearest, found[row] = rows[apart.argmin()], True
            sounds["fix_m"][nearest], sounds["fix_sigma_m"][nearest] = test["fix_m"], test["fix_sigma_m"]
    return np.flatnonzero(before != sounds[["fix_m", "fix_sigma_m"]]), tests[~found]


def hear(evidence: Evidence, runs: Table, test: Table, reports: Table, air_mps: Floats) -> Table:
    """Return a test sound as a `SOUND` row if enough unmatched reports agree on its time, or else none."""
    run, times_s = ClockIndex(runs).read(reports)
    stations = evidence.stations[
        present(evidence.stations, int(evidence.stations["array"].max()) + 1)[reports["array"]]
    ]
    ranges_m = np.linalg.norm(stations["position_m"][:, :2] - test["fix_m"], axis=1)
    made_s = times_s - stations["lag_s"] - ranges_m / air_mps[0]
    heard = (run != NO_ROW) & stations["placed"] & (made_s > test["from_s"]) & (made_s < test["until_s"])
    heard &= ranges_m < _REACH_HALF_RANGES * evidence.noise.half_range_m[reports["kind"]]
    made_s, stations, reports, sounds = made_s[heard], stations[heard], reports[heard], np.zeros(1, SOUND)
    variances_s2 = clock_sigma_s(runs[run[heard]], reports["array_time_s"]) ** 2 + stations["lag_variance_s2"]
    variances_s2 += (stations["position_sigma_m"] ** 2 + test["fix_sigma_m"] ** 2) / air_mps[0] ** 2
    agree = (made_s[:, None] - made_s) ** 2 < _AGREES_SIGMAS**2 * (variances_s2[:, None] + variances_s2)
    if (
        not len(agree)
        or len(np.unique(reports["array"][best := agree[agree.sum(axis=1).argmax()]])) < _FEWEST_HEARERS
    ):
        return sounds[:0]
    sounds["time_s"], sounds["air_mps"] = np.median(made_s[best]), air_mps
    sounds["position_m"] = *test["fix_m"], stations["position_m"][ranges_m[heard].argmin(), 2]
    sounds["fix_m"], sounds["kind"] = test["fix_m"], np.bincount(reports["kind"][best]).argmax()
    sounds["fix_sigma_m"] = sounds["sigma_m"] = test["fix_sigma_m"]
    return sounds
