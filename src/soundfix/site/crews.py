"""Which nodes locate each part. A part's crew is two nodes, of which one speaks and the other stands by.

Parts carry equal loads, and a node gets them in proportion to the cores that it has to spare.
A node leaves a crew only when the rest have been reading for long enough to take over, and so a crew may
be larger for a while.
"""

from collections import Counter
from collections.abc import Callable

CREW_SIZE = 2
_WORTH_A_MOVE = 1.2  # a part moves when its node is this much more strained than the new one would be

Crews = list[list[str]]
"""By part. With none, every node locates every part."""


def revise(crews: Crews, leader: str, rooms: dict[str, float], is_ready: Callable[[str, int], bool]) -> Crews:
    """Return the crews one step nearer to a fair share among the other live nodes, given their spare cores.

    The leader's machine is left to the arbiter, as soon as one other can speak.
    """
    crews = [[node for node in crew if node in rooms or node == leader] for crew in crews]
    loads = Counter(node for crew in crews for node in crew)

    def strain(node: str) -> float:
        return loads[node] / rooms[node]

    def strain_with_more(node: str) -> float:
        return (loads[node] + 1) / rooms[node]

    for crew in crews:
        while len(set(crew) - {leader}) < CREW_SIZE:
            crew.append(min((node for node in rooms if node not in crew), key=strain_with_more))
            loads[crew[-1]] += 1
    for part, crew in enumerate(crews):
        staying = [node for node in crew if node != leader]
        while len(staying) > CREW_SIZE:
            staying.remove(spare := max(staying, key=strain))
            loads[spare] -= 1
        ready = [is_ready(node, part) for node in staying]
        if any(ready):
            crew[:] = staying if all(ready) else [node for node in crew if node != leader]
    busiest, idlest = max(rooms, key=strain), min(rooms, key=strain_with_more)
    if strain(busiest) > _WORTH_A_MOVE * strain_with_more(idlest):
        movable = (
            crew for crew in crews if len(crew) == CREW_SIZE and busiest in crew and idlest not in crew
        )
        next(movable, []).append(idlest)
    return crews
