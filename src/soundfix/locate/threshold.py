"""The log odds that a track needs for its first line.

They are set high enough that waiting for one more report is the better course for anything less. In rain
many real sounds never get one, so there a track that has had all its reports is let through on less.
"""

from soundfix.locate.evidence import LAST_HEARD
from soundfix.locate.kernel import Record, kernel
from soundfix.locate.memory import Memory, at
from soundfix.locate.scene import Scene
from soundfix.locate.singers import is_in_surge

# Sounds are lost when arrays hear less than this share of their usual range, or are this often deaf.
_MASKED_REACH, _MASKING_HZ = 0.85, 1.0


@kernel
def odds_to_publish(scene: Scene, memory: Memory, track: Record) -> float:
    options, desk = scene.options, memory.desk
    first = at(memory.heard, track["members"][0])
    masked = first["reach"] < _MASKED_REACH or first["district_surge_hz"] > _MASKING_HZ
    masked &= is_in_surge(memory, track)
    range_m = LAST_HEARD * track["half_range_m"] * first["reach"]
    heard_out = desk["now_s"] >= track["source"][3] + range_m / track["speed_mps"] + desk["usual_delay_s"]
    if masked and heard_out and desk["streaming"]:
        return float(min(options["publish_odds"], options["last_odds"]))
    return float(options["publish_odds"])
