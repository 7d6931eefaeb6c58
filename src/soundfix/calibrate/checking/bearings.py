"""Withholds the stand-ins of rebooted arrays whose directions show that they were carried off or turned.

The locator judges each sound by itself, and on a like layout a few bearings now and then agree by chance.
Here sounds are placed by their times alone, so that bearings get no help, and the evidence adds up from one
sound to the next. A sound that bears the arrays out brings their stand-ins back, and with them what is owed.
"""

from dataclasses import replace

import numpy as np

from soundfix.calibrate.mending.handling import are_widened
from soundfix.calibrate.state.chart import Chart
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.hearing import Hearing
from soundfix.calibrate.state.intake import Intake
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import UNKNOWN_HEADING_RAD, Reason
from soundfix.model.tables import widened

# An array's evidence is kept within the first, either way, so that one shot with seven hearers can reverse
# it. Beyond the second it is decided.
_MOST_NATS, _DECIDED_NATS = 6.0, 4.0
_WILD_SHARE = 0.2  # of the bearings of arrays that are in place: echoes, cracks and chance reports
# False reports meet in a sound with up to these odds every few hours, and point anywhere. So a sound counts
# against its arrays by no more than its odds exceed these.
_CHANCE_LOG_ODDS = 8.0
_LONE_S = 4.0  # rain, saws and a busy site make reports closer than this, whose rough times prove nothing
_LEAST_LEVEL = 0.7  # of a direction's length; steeper ones are of thunder or aircraft
_MOST_REPORTS = 2000  # in one round
_UNAIMED_COST = 3.0  # matching lone reports by their times, against matching them with directions


class Bearings:
    """Holds each rebooted array's log-likelihood ratio that it stands and faces much as it did."""

    def __init__(self, chart: Chart, intake: Intake) -> None:
        self._chart, self._intake = chart, intake
        # An epoch has a doubted heading without a stand-in only where that was withheld.
        doubted = np.append(are_widened(chart.placements), False)[chart.arrays["placement"]]
        doubted[chart.clocks["array"][chart.stand_ins()]] = False
        self._nats = -_MOST_NATS * doubted
        self._next_ids = np.zeros(len(doubted), np.int64)

    def judge(self, settled_s: float, effort: Effort) -> None:
        """Weigh the new sounds of the arrays that have stand-ins, as far as they began by this time."""
        chart, watched = self._chart, self._chart.arrays
        self._nats = widened(self._nats, len(watched)) * (watched["reason"] == Reason.REBOOTED)
        self._next_ids = np.maximum(widened(self._next_ids, len(watched)), watched["since_id"])
        doubted = np.isin(np.arange(len(watched)), chart.clocks["array"][self._stand_ins()])
        if not doubted.any():
            return
        reports = self._intake.of(doubted, int(self._next_ids[doubted].min()), _MOST_REPORTS)
        reports = reports.compress(reports["id"] >= self._next_ids[reports["array"]])
        self._next_ids[doubted] = np.maximum(self._next_ids[doubted], self._intake.first_id_after(settled_s))
        if len(reports := reports.compress(_are_lone(reports))):
            draft = replace(chart, placements=chart.placements.copy())
            draft.placements["heading_sigma_rad"] = UNKNOWN_HEADING_RAD
            effort.spend(Task.ASSOCIATE_REPORT, _UNAIMED_COST * len(reports))
            heard = Hearing.of(reports, draft, effort)
            heard = heard.part(heard.settled(settled_s)).trusted()
            nats, sound = _nats(heard, chart), heard.matches["sound"]
            for each in np.argsort(heard.sounds["time_s"]):
                arrays = heard.reports["array"][sound == each]
                self._nats[arrays] = (self._nats[arrays] + nats[each]).clip(-_MOST_NATS, _MOST_NATS)

    def refuted(self) -> Mask:
        """Return the clock rows to withhold. An undecided array goes with the nearest that is decided."""
        chart, rows = self._chart, self._stand_ins()
        if not (self._nats < -_DECIDED_NATS).any():
            return np.zeros(len(rows), bool)
        frames, arrays = chart.frame_of_arrays(), chart.clocks["array"][rows]
        nearest = chart.nearest(arrays, np.flatnonzero(np.abs(self._nats) > _DECIDED_NATS), 1)[:, 0]
        rows[rows] = (self._nats[nearest] < 0) & (frames[nearest] == frames[arrays])
        return rows

    def _stand_ins(self) -> Mask:
        chart = self._chart
        return np.asarray(
            chart.stand_ins() & (chart.arrays["reason"][chart.clocks["array"]] == Reason.REBOOTED)
        )


def _are_lone(reports: Table) -> Mask:
    order, lone = np.lexsort((reports["array_time_s"], reports["array"])), np.zeros(len(reports), bool)
    apart = (np.diff(reports["array"][order]) > 0) | (np.diff(reports["array_time_s"][order]) > _LONE_S)
    lone[order] = np.append(True, apart) & np.append(apart, True)
    return lone


def _nats(heard: Hearing, chart: Chart) -> Floats:
    """Return, by sound, the evidence that its bearings point at it, against their pointing anywhere."""
    placements, sounds = chart.placements[heard.placements(chart)], heard.sounds[heard.matches["sound"]]
    bearing = np.einsum("nij,nj->ni", placements["frame_from_array"], heard.reports["doa"])[:, :2] @ [1, 1j]
    path_m = (sounds["position_m"] - placements["position_m"])[:, :2] @ [1, 1j]
    variance = placements["heading_sigma_rad"] ** 2 + heard.sigmas(chart)[1] ** 2
    variance += np.trace(sounds["covariance_m2"], axis1=1, axis2=2) / 2 / np.abs(path_m).clip(1) ** 2
    ratio = np.sqrt(2 * np.pi / variance) * np.exp(-(np.angle(bearing * path_m.conj()) ** 2) / variance / 2)
    telling = (heard.reports["reliability"] > 0) & (np.abs(bearing) > _LEAST_LEVEL) & (variance < 1)
    nats = np.where(telling, np.log(_WILD_SHARE + (1 - _WILD_SHARE) * ratio), 0.0)
    least_nats = np.minimum(_CHANCE_LOG_ODDS - heard.sounds["log_odds"], 0.0)
    return np.asarray(np.maximum(np.bincount(heard.matches["sound"], nats, len(heard.sounds)), least_nats))
