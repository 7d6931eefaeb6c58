"""How long a surge's reports last, against the reports of sounds that have the same label.

A drop is short whatever it is called, and a saw is long. Both sides are tallied as they come and in the same
bins, so a detector that sends no duration, or always the same one, proves nothing by it.
"""

import math

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import DURATION_BINS, Memory, at

SURGE, SOUNDS = range(2)
# The bins are half an octave apart, from this up to 10 s. The sum of a tally follows its bins.
_SHORTEST_S, _BINS_PER_OCTAVE, _SUM = 0.01, 2, DURATION_BINS
# A tally is halved on reaching this many reports, so that it follows a change.
_MOST_TALLIED = 600.0
# This many reports, and this share more, are imagined to be like the other side's.
_ALIKE_REPORTS, _ALIKE_SHARE = 10.0, 0.03
# A report is drawn out if it lasts this many bins, or 2.5 times, longer than this share of a label's sounds.
_DRAWN_OUT_BINS, _USUAL_SHARE = 2.6, 0.75


@kernel
def tally_duration(memory: Memory, heard: Record, side: int, weight: float) -> None:
    below, share = _bins(memory, heard)
    if below < 0:
        return
    tally = memory.scratch["marks"]["durations"][side, heard["family"]]
    if tally[_SUM] > _MOST_TALLIED:
        for index in range(DURATION_BINS + 1):
            tally[index] /= 2
    tally[below] += weight * (1 - share)
    tally[below + 1] += weight * share
    tally[_SUM] += weight


@kernel
def duration_focus(memory: Memory, heard: Record) -> float:
    """Return how much likelier a report's duration is in the surge than in a sound."""
    below, share = _bins(memory, heard)
    if below < 0:
        return 1.0
    tallies = memory.scratch["marks"]["durations"]
    surge, surge_doubt = _density(tallies[SURGE, heard["family"]], below, share)
    sounds, sounds_doubt = _density(tallies[SOUNDS, heard["family"]], below, share)
    # A duration that neither side has shown is as likely in both.
    unseen = _ALIKE_SHARE / DURATION_BINS
    in_surge = surge + surge_doubt * (sounds - surge) + unseen
    return float(in_surge / (sounds + sounds_doubt * (surge - sounds) + unseen))


@kernel
def is_drawn_out(memory: Memory, heard: Record, family: int) -> bool:
    """Return whether a report lasts far longer than the site's sounds of this family do."""
    below, share = _bins(memory, heard)
    tally, shorter = memory.scratch["marks"]["durations"][SOUNDS, family], 0.0
    for index in range(DURATION_BINS):
        shorter += tally[index] * min(max(below + share - _DRAWN_OUT_BINS - index + 0.5, 0.0), 1.0)
    return bool(shorter > _USUAL_SHARE * tally[_SUM] + _ALIKE_REPORTS)


@kernel
def _density(tally: Record, below: int, share: float) -> tuple[float, float]:
    """Return a tally's share at a duration, and the weight that the other side's should have beside it."""
    count, alike = tally[_SUM], _ALIKE_REPORTS + _ALIKE_SHARE * tally[_SUM]
    return (tally[below] * (1 - share) + tally[below + 1] * share) / (count + 1e-9), alike / (count + alike)


@kernel
def _bins(memory: Memory, heard: Record) -> tuple[int, float]:
    """Return the bin at or below a report's duration, or -1 if it has none, and the next bin's share."""
    duration_s = at(memory.reports, heard["serial"])["duration_s"]
    if math.isnan(duration_s):
        return -1, 0.0
    position = min(_BINS_PER_OCTAVE * math.log2(max(duration_s / _SHORTEST_S, 1.0)), DURATION_BINS - 1.0)
    below = min(int(position), DURATION_BINS - 2)
    return below, position - below
