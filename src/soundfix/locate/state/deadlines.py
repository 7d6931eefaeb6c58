"""The queue of a locator's deadlines: a binary heap in `Memory.deadlines`, with the earliest first."""

from soundfix.locate.kernels.kernel import kernel
from soundfix.locate.state.memory import Memory


@kernel
def push_deadline(memory: Memory, due_s: float, track: int) -> None:
    heap, place = memory.deadlines, memory.scratch["num_deadlines"]
    memory.scratch["num_deadlines"] += 1
    while place > 0 and heap[(place - 1) // 2]["due_s"] > due_s:
        heap[place] = heap[(place - 1) // 2]
        place = (place - 1) // 2
    heap[place]["due_s"], heap[place]["track"] = due_s, track


@kernel
def pop_deadline(memory: Memory) -> int:
    """Remove the earliest deadline, and return its track's serial."""
    heap, track = memory.deadlines, memory.deadlines[0]["track"]
    last = memory.scratch["num_deadlines"] = memory.scratch["num_deadlines"] - 1
    place, child = 0, 1
    while child < last:
        if child + 1 < last and heap[child + 1]["due_s"] < heap[child]["due_s"]:
            child += 1
        if heap[last]["due_s"] <= heap[child]["due_s"]:
            break
        heap[place] = heap[child]
        place, child = child, 2 * child + 1
    heap[place] = heap[last]
    return int(track)
