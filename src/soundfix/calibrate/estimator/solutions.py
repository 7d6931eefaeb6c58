"""Writes the newest shots as the estimator has solved them, so that they can revise the locators' lines."""

from itertools import compress

import numpy as np

from soundfix.calibrate.estimator.association import ellipse_covariance_m2
from soundfix.calibrate.estimator.belief import HEIGHT, Belief, Sound
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import NO_ROW, ClockIndex
from soundfix.model.report import REPORT
from soundfix.model.sightings import SOLUTION
from soundfix.model.tables import joined, recast

_SURPRISING_LOG_GAIN = 2.0
_LEAST_HEARING_SHARE = 1 / 3
_MISDATED_S = 0.5  # On a healthy site the two agree within 0.1 s. More is a step of clocks, or a slower link.


def solutions_of(
    belief: Belief, clocks: Table, doubts_m2: Floats, usual_delay_s: float, now_s: float
) -> Table:
    """Return `Calibration.solutions`, given its clocks. `doubts_m2` is what no sound shows, by placement."""
    options, tables, index = belief.options.schedule, [np.zeros(0, SOLUTION)], ClockIndex(clocks)
    for sound in belief.sounds[-options.most_solutions :]:
        direct = sound.direct
        # Until the locator has finished with a sound, its next line would replace the solution.
        is_due = options.solved_after_s < now_s - sound.last_s < options.solved_until_s
        if not is_due or sound.is_sampled or len(direct) < options.fewest_solved:
            continue
        if _is_misdated(direct, index, usual_delay_s):
            continue
        hearers = belief.rows_at(direct["array"], sound.time_s)
        if not _is_sole_reading(belief, sound, belief.placements[hearers]):
            continue
        doubt_m2 = doubts_m2[hearers].mean(axis=0)
        (xx, xy), (_, yy) = ellipse_covariance_m2(sound, belief.options) + doubt_m2
        # Where detectors are known to fire twice, only the locator may call a close follower a shot.
        is_close = np.diff(sound.gaps_s, prepend=-np.inf) < belief.options.clutter.retrigger_s
        is_offered = ~(is_close & bool(belief.learned.retriggers_s))
        # A few of many hearers' echoes may agree on a further shot by chance.
        fewest = max(belief.options.association.fewest_hearers, _LEAST_HEARING_SHARE * len(direct))
        for gap_s, ids in compress(zip(sound.gaps_s, direct["shot_ids"].T, strict=False), is_offered):
            if (count := int((ids != NO_ROW).sum())) >= fewest:
                rows = np.zeros(count, SOLUTION)
                rows["array"], rows["report_id"] = direct["array"][ids != NO_ROW], ids[ids != NO_ROW]
                rows["num_reports"], rows["kind"] = count, sound.kind
                rows["time_s"] = sound.time_s + gap_s - usual_delay_s
                rows["position_m"], rows["covariance_m2"] = (
                    (*sound.place_m, sound.state[HEIGHT]),
                    (xx, xy, yy),
                )
                tables.append(rows)
    return joined(*tables)


def _is_misdated(direct: Table, clocks: ClockIndex, usual_delay_s: float) -> bool:
    """Return whether the published clocks read most of a sound's reports otherwise than the estimator did.

    A sound keeps its first time after its clocks prove to have stepped, since it still teaches the map. But
    the feed finds an event by its reports' times, so a line must never be moved back there.
    """
    _, read_s = clocks.read(recast(direct, REPORT))
    apart_s = np.abs(direct["array_time_s"] - direct["lead_s"] - usual_delay_s - read_s)
    return bool((apart_s > _MISDATED_S).sum() > (apart_s <= _MISDATED_S).sum())


def _is_sole_reading(belief: Belief, sound: Sound, hearers: Table) -> bool:
    """Return whether no place far from a solution may be the true one. If so, the locator's line is wider.

    Hearers in a line fit its mirror image. Untested ones that leave many reports over may be misread.
    """
    options, own = belief.options.groups, sound.candidates
    if np.linalg.eigvalsh(np.cov(hearers["state"][:, :2].T))[0] < options.least_width_m**2:
        return False
    reporting = np.union1d(own["array"][own["log_gain"] > _SURPRISING_LOG_GAIN], hearers["array"])
    is_tested = np.median(hearers["num_direct"]) >= options.testing_sounds
    return bool(is_tested or len(hearers) >= options.explained_share * len(reporting))
