"""The log odds that a track needs for its first line.

They are set high enough that waiting for one more report is the better course for anything less. In rain
many real sounds never get one, so there a track that has waited in vain is let through on less.
Until then it needs more, because most of what tells against a chance triple is silence, which takes time.
So does a track with no directions.
"""

import math

from soundfix.locate.associate.evidence import count_aimed
from soundfix.locate.associate.volleys import is_next_shot
from soundfix.locate.clutter.rain import is_in_rain, is_masked
from soundfix.locate.clutter.singers import is_in_surge, may_be_waking
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.sources.onsets import FEWEST_AIMED
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.scene import Scene

# By this age a track has had nearly every report that rain lets through, and is still in good time.
_WAITED_S = 0.9
# A batch is too short to learn a chorus's perches, so in any mild surge it asks for this much.
_WAKING_ODDS = 5.0
# A quiet site has thousands of strays for each sound, and on vague clocks up to this many of them fit some
# place. So few reports need these odds there, unless they follow a shot of a volley: see volleys.py.
# A batch need not ask that, since it has the silence of the arrays between them: see listeners.py.
_MOST_STRAYS = 7
_LONE_ODDS = 9.0


@kernel
def odds_to_publish(scene: Scene, memory: Memory, track: Record) -> float:
    options, scratch, first = scene.options, memory.scratch, at(memory.heard, track["members"][0])
    if is_next_shot(memory, track):
        # The odds take each repeat for likely, and do not count how well the gaps agree.
        return float(options["closing_odds"])
    if scratch["streaming"] and track["gap_s"] == math.inf and track["count"] <= _MOST_STRAYS:
        return _LONE_ODDS
    if count_aimed(memory, track) < FEWEST_AIMED:
        return _odds_on_times_alone(options, scratch, track)
    if not scratch["streaming"]:
        waking = may_be_waking(scene, memory, track)
        return float(max(options["publish_odds"], _WAKING_ODDS) if waking else options["publish_odds"])
    waited = (scratch["now_s"] - track["born_s"]) / _WAITED_S
    if is_masked(first) and is_in_surge(memory, track):
        last_odds = min(options["publish_odds"], options["last_odds"])
        if waited >= 1:
            return float(last_odds)
        if is_in_rain(memory, first):
            hasty_odds = max(options["hasty_odds"], options["publish_odds"])
            return float(hasty_odds + (last_odds - hasty_odds) * waited**2)
    return float(options["publish_odds"])


@kernel
def _odds_on_times_alone(options: Record, scratch: Record, track: Record) -> float:
    """Two reports of one sound and two of another often fit a third place, and the odds take them for chance.

    The sounds' further reports undo such a track, so one that is not overwhelming waits for them.
    """
    waited = (scratch["now_s"] - track["born_s"]) / options["unaimed_wait_s"] if scratch["streaming"] else 1.0
    last = options["unaimed_last_odds"]
    return float(last + (options["unaimed_odds"] - last) * max(1 - waited**2, 0.0))
