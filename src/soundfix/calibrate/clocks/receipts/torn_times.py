"""Mends the times of firmware whose seconds and whose fraction roll over at different moments.

It may add `millis() % 1000` to a clock chip's seconds, take the seconds from a GPS sentence that follows its
pulse, or round them. All times whose fraction is under some threshold are then a second early. So of two
reports, the one with the greater fraction seems a second quicker exactly if the threshold is between them.
Each pair in a row scores every threshold by that. `CLOCK.tear_s` hands the best one to whoever reads a clock.
"""

import math
from dataclasses import replace

import numpy as np

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import Calibration, Refusal, mended_s
from soundfix.model.jit import compiled, inlined
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tables import widened

_THRESHOLDS = 64  # They are evenly spaced. The first is at 0, and stands for sound firmware.
# In nats: what shows a tear, alone and where the habit is common; and what moves one that is known.
_SURE, _LIKELY, _BETTER = 10.0, 3.0, 1.0
_WORST = 14.0  # No threshold falls further behind the best, since two crystals drift apart.
_COMMON_SHARE = 0.1
_SURE_OF_SITE, _MOST_OF_SITE = 10.0, 40.0  # In nats, against a gateway that forwards once a second.
_FARTHEST_S = 3.0  # Delays that differ by more are a backlog's or a step's.
_LONGEST_GAP_S = 3 * 3600.0  # A clock drifts by a few tenths of a second in this time.
_FIRST_SPREAD_S, _LEAST_SPREAD_S, _SPREAD_GAIN = 0.5, 0.15, 0.1

_ARRAY = np.dtype(
    [
        ("boot", "i8"),
        ("time_s", "f8"),  # these two are of its last detection
        ("lead_s", "f8"),
        ("spread_s", "f8"),  # of the difference of two delays; 0 before its first detection
        ("tear_s", "f8"),
        ("best", "i8"),
        ("was_sure", "?"),
        ("scores", "f4", _THRESHOLDS),  # less the best
    ],
    align=True,
)
_SITE = np.dtype([("num_heard", "i8"), ("num_sure", "i8"), ("nats", "f8")])


class TornTimes:
    """Stands between a site and its calibrators, which see only mended times and clocks with no tears."""

    def __init__(self, previous: Calibration) -> None:
        torn = previous.clocks[previous.clocks["tear_s"] != 0]
        self._tears_s = dict(zip(torn[["array", "boot"]].tolist(), torn["tear_s"].tolist(), strict=True))
        """By array and boot."""
        self._arrays, self._site = np.zeros(len(previous.arrays), _ARRAY), np.zeros(1, _SITE)
        present = torn[torn["boot"] == previous.arrays["boot"][torn["array"]]]
        self._arrays["boot"] = previous.arrays["boot"]
        self._arrays["tear_s"][present["array"]] = present["tear_s"]
        self._arrays["scores"][present["array"]] = -_WORST
        best = self._arrays["best"] = (self._arrays["tear_s"] * _THRESHOLDS).round() % _THRESHOLDS
        self._arrays["scores"][np.arange(len(best)), best.astype(int)] = 0.0
        self.have_changed = False
        """Whether any tear differs from those that were last `written`."""

    @property
    def arrays(self) -> Ints:
        """Those whose times are being mended."""
        return np.flatnonzero(self._arrays["tear_s"])

    def mended(self, reports: Table) -> Table:
        """Learn from `REPORT` rows in order of id, and return them with whole times."""
        if (count := int(reports["array"].max(initial=-1)) + 1) > len(self._arrays):
            self._arrays = widened(self._arrays, count)
        were_torn = self._arrays["tear_s"][reports["array"]] != 0
        tears_s = _follow(reports, self._arrays, self._site)
        if not (torn := were_torn | (tears_s != 0)).any():
            return reports
        newest = dict(zip(reports[["array", "boot"]][torn].tolist(), tears_s[torn].tolist(), strict=True))
        self.have_changed |= not newest.items() <= self._tears_s.items()
        self._tears_s |= newest
        reports = reports.copy()
        reports["array_time_s"] = mended_s(reports["array_time_s"], tears_s)
        return reports

    def written(self, calibration: Calibration) -> Calibration:
        """Return a calibration of mended times as one of the times that the arrays send."""
        self.have_changed = False
        if not self._tears_s:
            return calibration
        clocks, arrays = calibration.clocks.copy(), calibration.arrays.copy()
        clocks["tear_s"] = [self._tears_s.get(key, 0.0) for key in clocks[["array", "boot"]].tolist()]
        arrays["refusal"][self.arrays[self.arrays < len(arrays)]] = Refusal.TORN_TIMES
        return replace(calibration, clocks=clocks, arrays=arrays)


def without_tears(calibration: Calibration) -> Calibration:
    """Undo `TornTimes.written`."""
    clocks, arrays = calibration.clocks.copy(), calibration.arrays.copy()
    clocks["tear_s"] = 0.0
    arrays["refusal"][arrays["refusal"] == Refusal.TORN_TIMES] = Refusal.NONE
    return replace(calibration, clocks=clocks, arrays=arrays)


@compiled
def _follow(reports: Table, arrays: Table, sites: Table) -> Floats:
    """Return each report's tear, as it was known by then."""
    tears_s, site = np.zeros(len(reports)), sites[0]
    for i in range(len(reports)):
        report, own = reports[i], arrays[reports[i]["array"]]
        if report["boot"] != own["boot"]:
            own["boot"], own["tear_s"], own["best"], own["time_s"] = report["boot"], 0.0, 0, np.inf
            own["scores"][:] = 0.0
        time_s = report["array_time_s"]
        # Heartbeats have a delay of their own, and their timer may give them all one fraction.
        if report["kind"] != HEARTBEAT_KIND and time_s % 1 != 0:
            lead_s = time_s - report["received_s"] + report["age_s"]
            if own["spread_s"] == 0:
                own["spread_s"], site["num_heard"] = _FIRST_SPREAD_S, site["num_heard"] + 1
            elif abs(lead_s - own["lead_s"]) < _FARTHEST_S and abs(time_s - own["time_s"]) < _LONGEST_GAP_S:
                _score(own, site, time_s % 1, own["time_s"] % 1, lead_s - own["lead_s"])
                _choose(own, site)
            own["time_s"], own["lead_s"] = time_s, lead_s
        tears_s[i] = own["tear_s"]
    return tears_s


@compiled
def _score(own: Table, site: Table, fraction: float, other: float, rise_s: float) -> None:
    """Take two reports' fractions, and how much quicker the first seems."""
    if fraction < other:
        fraction, other, rise_s = other, fraction, -rise_s
    first, stop = int(other * _THRESHOLDS) + 1, int(fraction * _THRESHOLDS) + 1
    scores, spread_s = own["scores"], max(float(own["spread_s"]), _LEAST_SPREAD_S)
    error_s = rise_s - (first <= int(own["best"]) < stop)
    # A gateway that forwards on each whole second makes a report quicker by exactly its fraction.
    if scores[0] < -_LIKELY:
        nats = site["nats"] + _fit(error_s, spread_s) - _fit(rise_s - (fraction - other), spread_s)
        site["nats"] = min(max(nats, -_MOST_OF_SITE), _MOST_OF_SITE)
    own["spread_s"] += _SPREAD_GAIN * (abs(error_s) - own["spread_s"])
    gain = _fit(rise_s - 1, spread_s) - _fit(rise_s, spread_s)
    if gain <= 0 and scores[0] == 0 and own["best"] == 0:
        for index in range(first, stop):
            scores[index] = max(scores[index] + gain, -_WORST)
        return
    for index in range(first, stop):
        scores[index] += gain
    top = scores.max()
    for index in range(_THRESHOLDS):
        scores[index] = max(scores[index] - top, -_WORST)
    # Thresholds between which no fraction has fallen score alike, and the middle one errs least.
    low = high = np.argmax(scores)
    while low > 0 and high + 1 < _THRESHOLDS and scores[high + 1] == 0:
        high += 1
    own["best"] = (low + high) // 2


@inlined
def _choose(own: Table, site: Table) -> None:
    scores, tear_s = own["scores"], own["tear_s"]
    is_common = own["was_sure"] or site["num_sure"] > max(_COMMON_SHARE * site["num_heard"], 1)
    if scores[0] < -_SURE and not own["was_sure"]:
        own["was_sure"], site["num_sure"] = True, site["num_sure"] + 1
    needed = _BETTER if tear_s != 0 else _LIKELY if is_common else _SURE
    is_shown = tear_s != 0 or site["nats"] > _SURE_OF_SITE
    if is_shown and scores[round(tear_s * _THRESHOLDS) % _THRESHOLDS] < -needed:
        # The nearest tear with that threshold leaves most times as they were, so no clock seems to step.
        moved_s = own["best"] / _THRESHOLDS - tear_s
        own["tear_s"] += moved_s - round(moved_s)


@inlined
def _fit(error_s: float, spread_s: float) -> float:
    """In nats, by Student's law with three degrees. It is halved, since each report is in two pairs."""
    return -math.log1p((error_s / spread_s) ** 2 / 3)
