"""Decides which of a node's districts must wait to improve their maps, since others need the processors more.

A first map gains thousands of arrays for the time in which a later pass gains tens. The system's scheduler
cannot tell those apart. See journal/a-cold-start-on-full-machines.md.
"""

import math
from dataclasses import dataclass

_NEEDIER_RATIO = 2.0  # A district gives way only to those that lack so many times as much of their ground.
_STARTING_LACK = 0.1  # A district that lacks more than this share is still in its cold start.
_UNMAPPED_LACK = 0.5
_WORKING_ROUND_S = 1.0  # A settled round takes less, as does one that only waits for more sounds.
_LINGER_S = 15.0  # This covers the pause after such a round, and a solve that runs aside.
# A cold start takes a third of this. A district that has had more may never be mapped, and holds up nothing.
_FAIR_CPU_S = 240.0


@dataclass(slots=True)
class _Standing:
    lack: float = 1.0
    is_unmapped: bool = False
    """Whether a round has shown most of its ground to lack a map. One that was taken over has a map."""
    cpu_s: float = 0.0
    """What its rounds have taken since it last lacked little."""
    began_s: float = math.inf
    """When the round that is running began."""
    worked_s: float = -math.inf

    def is_pressing(self, now_s: float) -> bool:
        is_working = now_s > self.began_s + _WORKING_ROUND_S or now_s < self.worked_s + _LINGER_S
        return is_working and self.lack > _STARTING_LACK and self.cpu_s < _FAIR_CPU_S


class Precedence:
    """One for each node. No I/O and no clock."""

    def __init__(self, num_cpus: int) -> None:
        self._room = max(num_cpus // 2, 1)
        """So many districts can work at once beside the node and its cores."""
        self._standings: dict[int, _Standing] = {}

    def begin(self, district: int, now_s: float) -> bool:
        """Note that a district's round begins. Return whether it must give way to others."""
        own = self._standings.setdefault(district, _Standing())
        own.began_s = now_s
        needier = (each for each in self._standings.values() if each.lack > _NEEDIER_RATIO * own.lack)
        # The others would all grow at once, and leave even one needier district a fraction of a processor.
        num_pressing = sum(each.is_pressing(now_s) for each in needier)
        return num_pressing >= self._room or (num_pressing > 0 and len(self._standings) > 2 * self._room)

    def end(self, district: int, now_s: float, cpu_s: float, mapped_share: float) -> None:
        """Note that it has ended, and which share of the district's own arrays can now be used."""
        own = self._standings.setdefault(district, _Standing())
        own.lack, own.began_s = 1 - mapped_share, math.inf
        own.is_unmapped = own.lack > _UNMAPPED_LACK
        own.cpu_s = (own.cpu_s + cpu_s) * (own.lack > _STARTING_LACK)
        own.worked_s = now_s if cpu_s > _WORKING_ROUND_S else own.worked_s

    def forget(self, district: int) -> None:
        """Note that a district no longer runs here."""
        self._standings.pop(district, None)

    def is_short(self, now_s: float) -> bool:
        """Return whether districts that are in their cold start could use all the time that is left."""
        is_shared = len(self._standings) > self._room
        return is_shared and any(each.is_pressing(now_s) for each in self._standings.values())

    def cpu_share(self, now_s: float) -> float:
        """Return the share of the processors that districts in their cold start should be let onto.

        Live work wakes on any processor. So on half of them, districts get only half of the idle time.
        """
        if any(each.is_unmapped and each.is_pressing(now_s) for each in self._standings.values()):
            return 1.0
        return 0.5 * self.is_short(now_s)
