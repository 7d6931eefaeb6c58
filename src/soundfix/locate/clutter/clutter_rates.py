"""How often each array is making false reports now, whatever the calibration learned in other weather.

A stray is a report that no track wants. Each array keeps fading counts of its strays over three spans of
time. Neighbours share the weather, so their counts are pooled, and a downpour shows within a tenth of a
second. A rate under the usual one scales the array's usual clutter down. What is well over it is a surge,
which has looks of its own: see `marks.py`.
"""

import math

from soundfix.locate.associate.activity import pool_activity, stretch_cues
from soundfix.locate.associate.budget import refund
from soundfix.locate.associate.routine import is_routine_at
from soundfix.locate.associate.volleys import is_later_round
from soundfix.locate.clutter.clutter_features import is_raining, learn_marks, weigh_marks
from soundfix.locate.fit.measure import cue_density
from soundfix.locate.kernels.ahead import fetch_listeners
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at, is_listening
from soundfix.locate.state.scene import Scene, find_district
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
)
from soundfix.model.arrays import Floats

# Each span is a fifth of the one before, so one exponential fades all three.
_SPANS_S = (10.0, 2.0, 0.4)
_SLOW, _BRISK, _SUDDEN = range(3)
_COUNTS, _WATCHED, _MOST, _NEXT_MOST = range(4)
# About 3 km² at the usual density: smaller than a shower, and enough strays to count in a moment.
_DISTRICT_ARRAYS = 30
# A count is news when it is this many sigmas from what the longer span led one to expect.
_NEWS_SIGMAS = 3.0
# The usual rate is worth this many strays, and an array's likeness to its neighbours this many.
_USUAL_STRAYS, _ALIKE_STRAYS = 4.0, 4.0
# Unlocated sounds bring strays in bunches, so a lull lowers the clutter to no less than this share.
_LEAST_LULL = 0.4
# Echoes and faint sounds make a busy district's strays this many times the usual, with no surge.
_BUSY_FACTOR = 1.3
# Ranges are a surge's once it is as large as the usual rate, and stay so down to this share of that. Light
# rain would otherwise come and go with the noise of the counts.
_LINGERING_SHARE = 0.25
# A district is pooled again after this long: for a stray, for any report in a surge, and for any at all.
_STRAY_STALE_S, _SURGE_STALE_S, _STALE_S = 0.15, 0.5, 5.0
_TELLING_STRAY = 0.5  # A stray that counts for less is likelier an echo, and no sign of a surge.
# When an array's rate rises by this factor, its reports of this long before are weighed again.
_RISE, _REWEIGHED_S = 1.3, 2.5
# However fast it reports, an array is taken to be listening for this share of the time.
_LEAST_AWAKE = 0.4
# In half ranges: the first arrays to hear a sound are near it.
_FORERUNNER_RANGE = 0.3


@kernel
def weigh_chance(scene: Scene, memory: Memory, heard: Record) -> None:
    """Set the rate of chance reports that look like this new one."""
    listener = memory.listeners[heard["array"]]
    stale_s = _SURGE_STALE_S if listener["surge_hz"] else _STALE_S
    if not memory.scratch["now_s"] - listener["pooled_s"] < stale_s:
        _pool(scene, memory, heard)
    _weigh(scene, memory, heard)


@kernel
def _weigh(scene: Scene, memory: Memory, heard: Record) -> None:
    listener = memory.listeners[heard["array"]]
    heard["lull"], heard["reach"] = listener["lull"], listener["reach"]
    stretch_cues(memory.scratch, heard)
    heard["district_surge_hz"], heard["surge_hz"] = listener["district_surge_hz"], listener["surge_hz"]
    heard["raining"] = listener["raining"]
    if heard["surge_hz"]:
        listener["surged_s"] = max(listener["surged_s"], heard["time_s"])
        weigh_marks(scene.laws, memory, heard)
    sum_clutter(scene.laws, heard)


@kernel
def sum_clutter(laws: Record, heard: Record) -> None:
    """Add up the usual strays, the first reports of other sounds and the surge, each with its own cues."""
    stray_hz, forerunner_hz = heard["lull"] * heard["usual_hz"], heard["lull"] * laws["forerunner_hz"]
    cued_hz = stray_hz * cue_density(laws, heard, math.nan)
    cued_hz += forerunner_hz * cue_density(laws, heard, _FORERUNNER_RANGE)
    surge_hz = heard["surge_hz"] * heard["surge_focus"] if heard["surge_hz"] else 0.0
    heard["clutter_hz"] = stray_hz + forerunner_hz + surge_hz
    heard["cue_chance"] = (cued_hz + surge_hz * heard["surge_cue"]) / heard["clutter_hz"]


@kernel
def surge_share(heard: Record) -> float:
    """Return the chance that a stray is part of a surge."""
    return float(heard["surge_hz"] * heard["surge_focus"] / heard["clutter_hz"])


@kernel
def note_stray(scene: Scene, memory: Memory, heard: Record) -> None:
    """Count a new report that no track wants, as far as echoes and lasting sources do not explain it.

    On vague clocks a track needs half a dozen arrays. By then the nearest have reported many rounds of an
    automatic weapon, which would pass for a surge and drown the first.
    """
    if is_later_round(memory, heard):
        return
    listener, clutter_hz = memory.listeners[heard["array"]], heard["clutter_hz"]
    heard["stray"] = clutter_hz / (clutter_hz + heard["echo_hz"] + heard["lasting_hz"])
    _count(memory, heard, heard["stray"])
    is_echo = heard["stray"] <= _TELLING_STRAY and is_routine_at(scene, memory, heard)
    if not (is_echo or memory.scratch["now_s"] - listener["pooled_s"] < _STRAY_STALE_S):
        _pool(scene, memory, heard)
        for place in heard_between(memory, listener, heard["time_s"] - _REWEIGHED_S, math.inf):
            serial = serial_at(memory, place)
            other = at(memory.heard, serial)
            if other["serial"] == serial and other["stray"] and _has_risen(scene.laws, listener, other):
                _weigh(scene, memory, other)
    if heard["surge_hz"]:
        learn_marks(scene, memory, heard, heard["stray"] * surge_share(heard))


@kernel
def _has_risen(laws: Record, listener: Record, heard: Record) -> bool:
    usual_hz = heard["usual_hz"] + laws["forerunner_hz"]
    then_hz = heard["lull"] * usual_hz + heard["surge_hz"]
    return bool(listener["lull"] * usual_hz + listener["surge_hz"] > _RISE * then_hz)


@kernel
def clear_strays(memory: Memory, track: Record) -> None:
    """Take the members of a convincing track out of the counts."""
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        refund(memory, heard)
        if heard["stray"]:
            _count(memory, heard, -heard["stray"])
            heard["stray"] = 0.0


@kernel
def _count(memory: Memory, heard: Record, weight: float) -> None:
    """A report counts from when it should have come, so that a backlog does not pass for a surge."""
    scratch, listener = memory.scratch, memory.listeners[heard["array"]]
    received_s = at(memory.reports, heard["serial"])["received_s"]
    age_s = scratch["now_s"] - min(received_s, heard["time_s"] + scratch["usual_delay_s"])
    kept, left = _fading(scratch["now_s"] - listener["counted_s"]), _fading(age_s)
    listener["counted_s"] = scratch["now_s"]
    for span in range(3):
        listener["counts"][span] = max(listener["counts"][span] * kept[span] + weight * left[span], 0.0)


@kernel
def _fading(age_s: float) -> tuple[float, float, float]:
    # Past this age nothing is left, and the powers would be slow to underflow.
    slow = math.exp(-min(max(age_s, 0.0) / _SPANS_S[_SLOW], 12.0))
    brisk = slow * (slow * slow) ** 2
    return slow, brisk, brisk * (brisk * brisk) ** 2


@kernel
def _pool(scene: Scene, memory: Memory, heard: Record) -> None:
    """Set the rates of the report's array from its own counts and its district's."""
    scratch, laws, own = memory.scratch, scene.laws, memory.listeners[heard["array"]]
    find_district(scene, scratch, heard, _DISTRICT_ARRAYS)
    fetch_listeners(scene, memory, scratch["num_near"], 1)
    own["pooled_s"], own_usual_hz = scratch["now_s"], scene.placements[heard["placement"]]["clutter_hz"]
    num_others, others_hz = _sum_district(scene, memory, heard["array"])
    counts, watched_s = scratch["pooled"][_COUNTS], scratch["pooled"][_WATCHED]
    usual_hz = (others_hz + own_usual_hz) / (num_others + 1)
    rate_hz = _rate_hz(counts, watched_s, usual_hz)
    # A batch may hold only part of what was heard, and so seem quiet.
    own["lull"] = min(max(rate_hz / usual_hz, _LEAST_LULL), 1.0) if scratch["streaming"] else 1.0
    own["district_hz"] = rate_hz
    own["district_surge_hz"] = max(rate_hz - _BUSY_FACTOR * (usual_hz + laws["forerunner_hz"]), 0.0)
    average_count = counts[_SLOW] / max(num_others, 1)
    _clear(scratch["pooled"])
    _add(own, scratch["now_s"], scratch["pooled"])
    exposure = (counts[_SLOW] + _ALIKE_STRAYS) / (average_count + _ALIKE_STRAYS)
    own["surge_hz"] = max(
        exposure * own["district_surge_hz"],
        _own_surge_hz(counts, watched_s, own_usual_hz + laws["forerunner_hz"]),
    )
    # A real sound too is reported only by an array that is not deaf, so this is the rate in the time between.
    own["surge_hz"] /= max(1 - own["surge_hz"] * own["dead_s"], _LEAST_AWAKE)
    own["raining"] = is_raining(scene, memory, own)
    least_hz = _LINGERING_SHARE * usual_hz if own["surging"] else usual_hz
    pool_activity(scene, memory, own, own["district_surge_hz"] > least_hz)


@kernel
def _sum_district(scene: Scene, memory: Memory, array: int) -> tuple[int, float]:
    """Pool the other arrays in `scratch`. Return their number, and the sum of their usual rates.

    The noisiest counts as no more than the next, since one faulty array is no weather.
    """
    scratch, pooled = memory.scratch, memory.scratch["pooled"]
    _clear(pooled)
    num_others, usual_hz = 0, 0.0
    for index in range(scratch["num_near"]):
        post = scene.posts[scratch["near"][index]]
        listener = memory.listeners[post["array"]]
        if is_listening(listener) and post["array"] != array:
            _add(listener, scratch["now_s"], pooled)
            num_others, usual_hz = num_others + 1, usual_hz + post["clutter_hz"]
    for span in range(3):
        pooled[_COUNTS, span] -= pooled[_MOST, span] - pooled[_NEXT_MOST, span]
    return num_others, usual_hz


@kernel
def _clear(pooled: Floats) -> None:
    for row in range(4):
        for span in range(3):
            pooled[row, span] = 0.0


@kernel
def _add(listener: Record, now_s: float, pooled: Floats) -> None:
    """Add an array's counts, and the time over which each was made."""
    listener["listening_s"] = min(listener["listening_s"], now_s)
    kept, age_s = _fading(now_s - listener["counted_s"]), now_s - listener["listening_s"]
    unwatched = _fading(age_s) if age_s < 5 * _SPANS_S[_SLOW] else (0.0, 0.0, 0.0)
    for span in range(3):
        count = kept[span] * listener["counts"][span]
        pooled[_COUNTS, span] += count
        pooled[_WATCHED, span] += (1 - unwatched[span]) * _SPANS_S[span]
        pooled[_NEXT_MOST, span] = max(pooled[_NEXT_MOST, span], min(pooled[_MOST, span], count))
        pooled[_MOST, span] = max(pooled[_MOST, span], count)


@kernel
def _rate_hz(counts: Floats, watched_s: Floats, usual_hz: float) -> float:
    """Return the rate over the longest span, corrected by what is news in each shorter one."""
    rate_hz = (counts[_SLOW] + _USUAL_STRAYS) / (watched_s[_SLOW] + _USUAL_STRAYS / usual_hz)
    rate_hz += _news_hz(counts[_BRISK], watched_s[_BRISK], rate_hz)
    # A moment with no strays may only be a stall of the radio.
    return float(rate_hz + max(_news_hz(counts[_SUDDEN], watched_s[_SUDDEN], rate_hz), 0.0))


@kernel
def _own_surge_hz(counts: Floats, watched_s: Floats, usual_hz: float) -> float:
    """Return the surge that one array shows without its neighbours, as under a dripping branch."""
    slow_hz = _news_hz(counts[_SLOW], watched_s[_SLOW], usual_hz)
    return max(slow_hz + _news_hz(counts[_BRISK], watched_s[_BRISK], usual_hz + slow_hz), 0.0)


@kernel
def _news_hz(count: float, watched_s: float, expected_hz: float) -> float:
    """Return a count's departure from an expected rate: none within its noise, and nearly all far beyond."""
    # Reports that come together after a stall would make a first moment's rate boundless.
    watched_s += _SPANS_S[_SUDDEN]
    surplus, noise = count - expected_hz * watched_s, _NEWS_SIGMAS**2 * (expected_hz * watched_s + 1) / 2
    return (surplus - noise / surplus) / watched_s if surplus**2 > noise else 0.0
