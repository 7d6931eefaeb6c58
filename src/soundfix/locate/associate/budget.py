"""Bounds the work that a surge of false reports can cause, and spends it on the likeliest to be real.

Each array earns work as the stream's own time passes, and pays for the searches that its reports start.
So a replay sheds exactly what a live service does, and a noisy district cannot spend another's share.
A report that starts no search is kept, and any other report's search may still find it.

A unit of work is a look at one report, which takes about 40 ns.
"""

from soundfix.locate.fit.measure import cue_density
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory
from soundfix.locate.state.scene import Scene

TRIPLE_WORK, START_WORK, DRAFT_WORK = 2, 12, 400
# An array's savings last this long, which is as far as a sudden surge can put the locator behind its pace.
_SAVED_S = 2.0
# Any report may spend this share of the savings. The rest is kept for those that look real.
_OPEN_SHARE = 0.4
# On a site with fewer arrays than this each may earn more, since the whole then costs no more.
_FULL_SITE_ARRAYS = 200
# In half ranges: where most reports of a real sound are made.
_USUAL_RANGE = 0.5


@kernel
def can_afford(scene: Scene, memory: Memory, heard: Record) -> bool:
    """Return whether a report may start a search. The less its array has left, the likelier it must be."""
    listener, now_s = memory.listeners[heard["array"]], memory.scratch["now_s"]
    earned_hz = scene.options["search_work_hz"] * max(_FULL_SITE_ARRAYS / len(scene.posts), 1.0)
    listener["spent"] = max(listener["spent"] - earned_hz * (now_s - listener["spent_s"]), 0.0)
    listener["spent_s"] = now_s
    if not heard["surge_hz"]:
        return True
    promise = cue_density(scene.laws, heard, _USUAL_RANGE * heard["reach"]) / heard["cue_chance"]
    promise /= heard["surge_focus"]
    if listener["spent"] <= _SAVED_S * earned_hz * (_OPEN_SHARE + promise) / (1 + promise):
        return True
    memory.scratch["unsearched"] += 1
    return False


@kernel
def pay(memory: Memory, heard: Record) -> None:
    """Charge the surge's share of the last search to the array of the report that started it."""
    scratch = memory.scratch
    if heard["surge_hz"]:
        # A busy district's echoes and faint sounds pass for a slight surge, and must not use its savings up.
        heard["work"] = (
            scratch["work"] * heard["surge_hz"] / (heard["surge_hz"] + heard["usual_hz"] + heard["echo_hz"])
        )
        memory.listeners[heard["array"]]["spent"] += heard["work"]
    scratch["total_work"] += scratch["work"]
    scratch["work"] = 0


@kernel
def refund(memory: Memory, heard: Record) -> None:
    """Give back what was paid for a report that has turned out to be real, so that volleys are never shed."""
    memory.listeners[heard["array"]]["spent"] -= heard["work"]
    heard["work"] = 0.0
