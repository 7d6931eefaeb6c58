"""Asks a track that rests on vague times, with few bearings to check them, to stand out as a lone bang.

Where clocks are known only from receipts, a tenth of a second is no misfit. Any noise that keeps many arrays
reporting then offers a dozen reports that fit some place: rain, a chorus, thunder, an aircraft or a saw. The
odds do not allow for it, since they take reports to be independent, at rates that lag behind the noise.
A real bang leaves the arrays beyond its earshot silent, comes from the horizon, and does not go on. None of
that needs a heading or a clock. See journal/bugs/chance-bangs-on-vague-clocks.md.
"""

import math

from soundfix.locate.associate.evidence import count_aimed
from soundfix.locate.associate.volleys import is_in_step, is_on_quiet_site, may_be_two_shots
from soundfix.locate.fit.measure import arrival
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import RECENT, Memory, at, heard_between
from soundfix.locate.state.scene import Scene, find_near
from soundfix.model.report import CHAINSAW_KIND

_UNAIMED_SHARE = 1 / 3  # Chance picks the arrays that have no heading, since their directions cannot object.
_VAGUE_CLOCK_S = 0.02
_EARSHOT = 1.5  # Beyond this many half ranges a sound reaches few arrays.
_DISTRICT_ARRAYS, _FARTHEST = 100, 6.0  # So many arrays are looked at, within so many half ranges.
_AROUND_S = 6.0  # The reports of this long before a sound and after it show what else is going on.
# The district is noisy if so many of the arrays out of earshot have reported, and this share of them.
_FEWEST_OUTSIDERS, _OUTSIDERS_SHARE = 3, 0.2
_KNOWN_SHARE = 0.7  # Detectors agree so well on a shot's label, and seldom on thunder's.
_ALOFT_SINE = 0.33  # The arrays' tilts and the ground's slope leave a mean elevation well under this.
_TAIL_S = 1.0  # A bullet's crack, or a detector that fires again, may give a second report within this.


@kernel
def may_be_coincidence(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a fitted track may be made of some other noise's reports, and so must have no line."""
    if not _rests_on_vague_times(memory, track):
        return False
    # Each array reports a saw by its own timer. Equal timers keep in step, as the shots of a volley do.
    if track["kind"] == CHAINSAW_KIND or _goes_on(memory, track):
        return True
    return _comes_from_above(memory, track) or _is_noisy_beyond_earshot(scene, memory, track)


@kernel
def _rests_on_vague_times(memory: Memory, track: Record) -> bool:
    count, num_vague = track["count"], 0
    if not is_on_quiet_site(track) or count - count_aimed(memory, track) < _UNAIMED_SHARE * count:
        return False
    for k in range(count):
        num_vague += at(memory.heard, track["members"][k])["clock_var"] > _VAGUE_CLOCK_S**2
    return bool(2 * num_vague > count)


@kernel
def _goes_on(memory: Memory, track: Record) -> bool:
    """Return whether most members' arrays have heard more from the same direction, earlier or later.

    A volley does not count. Its other shots come after the same time at most of those arrays.
    """
    count = 0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        listener, time_s, has_more = memory.listeners[heard["array"]], heard["time_s"], False
        for place in heard_between(listener, time_s - _AROUND_S, time_s + _AROUND_S):
            other = at(memory.heard, listener["heard"][place % RECENT])
            if may_be_two_shots(heard, other):
                if is_in_step(memory, track, other["time_s"] - time_s):
                    return False
                has_more |= abs(other["time_s"] - time_s) > _TAIL_S
        count += has_more
    return bool(2 * count > track["count"])


@kernel
def _comes_from_above(memory: Memory, track: Record) -> bool:
    """An array that has no heading is still taken to hang about upright."""
    rise = 0.0
    for k in range(track["count"]):
        rise += at(memory.reports, track["members"][k])["doa"][2]
    return bool(rise > _ALOFT_SINE * track["count"])


@kernel
def _is_noisy_beyond_earshot(scene: Scene, memory: Memory, track: Record) -> bool:
    """A far array that reports just on time may show only that sounds carry further here than is known.

    If a track's members agree on its label, only a noise that is given that label can have made it.
    """
    num_alike, scratch = 0, memory.scratch
    for k in range(track["count"]):
        num_alike += at(memory.heard, track["members"][k])["kind"] == track["kind"]
    is_known = num_alike >= _KNOWN_SHARE * track["count"]
    radii_m = (0.0, _FARTHEST * track["half_range_m"])
    scratch["num_near"] = find_near(
        scene, track["frame"], track["source"], _DISTRICT_ARRAYS, radii_m, scratch["near"]
    )
    num_outsiders = num_reporting = 0
    for index in range(scratch["num_near"]):
        post = scene.posts[scratch["near"][index]]
        listener, (range_m, due_s) = memory.listeners[post["array"]], arrival(track, post)
        if range_m > _EARSHOT * track["half_range_m"]:
            slack_s = 3 * math.sqrt(listener["clock_sigma_s"] ** 2 + track["covariance"][3, 3])
            has_heard_it = len(heard_between(listener, due_s - slack_s, due_s + slack_s)) > 0
            num_outsiders += 1
            if not (has_heard_it and is_known):
                for place in heard_between(listener, due_s - _AROUND_S, due_s + _AROUND_S):
                    other = at(memory.heard, listener["heard"][place % RECENT])
                    if other["kind"] == track["kind"] or not is_known:
                        num_reporting += 1
                        break
    return num_reporting >= max(_FEWEST_OUTSIDERS, _OUTSIDERS_SHARE * num_outsiders)
