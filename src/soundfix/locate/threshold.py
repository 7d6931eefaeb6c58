"""The log odds that a track needs for its first line.

They are set high enough that waiting for one more report is the better course for anything less. In rain
many real sounds never get one, so there a track that has waited in vain is let through on less.
"""

from soundfix.locate.kernel import Record, kernel
from soundfix.locate.memory import Memory, at
from soundfix.locate.scene import Scene
from soundfix.locate.singers import is_in_surge, may_be_waking

# Sounds are lost when arrays hear less than this share of their usual range, or are this often deaf.
_MASKED_REACH, _MASKING_HZ = 0.85, 1.0
# By this age a track has had nearly every report that rain lets through, and is still in good time.
_WAITED_S = 0.9
# A batch is too short to learn a chorus's perches, so in any mild surge it asks for this much.
_WAKING_ODDS = 5.0


@kernel
def odds_to_publish(scene: Scene, memory: Memory, track: Record) -> float:
    options, desk, first = scene.options, memory.desk, at(memory.heard, track["members"][0])
    if not desk["streaming"]:
        waking = may_be_waking(scene, memory, track)
        return float(max(options["publish_odds"], _WAKING_ODDS) if waking else options["publish_odds"])
    waited = desk["now_s"] >= track["born_s"] + _WAITED_S
    masked = first["reach"] < _MASKED_REACH or first["district_surge_hz"] > _MASKING_HZ
    if waited and masked and is_in_surge(memory, track):
        return float(min(options["publish_odds"], options["last_odds"]))
    return float(options["publish_odds"])
