"""How near a site is to its limit, and whether it would keep up after the loss of any one machine.

Only the work that rangers wait for counts: serving, the log, locating, and standing by. Calibration and the
backfill take what is left.
"""

from collections.abc import Mapping
from dataclasses import dataclass

_FULL = 0.9  # With a greater share of a machine or a processor in use, waits grow quickly.


@dataclass(frozen=True, slots=True, kw_only=True)
class NodeLoad:
    """A live node's measured work, in its own cores."""

    cores: float
    """All that it may run on."""
    speed: float
    serving_cores: float
    held: Mapping[str, float]
    """By seat, the parts that it locates."""
    standing_by: Mapping[str, float]
    """By seat, those that it could take over with no stall."""
    is_replica: bool

    @property
    def used_cores(self) -> float:
        return self.serving_cores + sum(self.held.values()) + sum(self.standing_by.values())


@dataclass(frozen=True, slots=True)
class Capacity:
    """How near the site is to its limit. The shares are of the last 10 s."""

    used_share: float
    """The share of the busiest machine that live work takes. Sounds are late above about 0.9."""
    busiest_part_share: float
    """The share of one processor that the busiest part takes. It splits if the machines have room."""
    used_share_after_loss: float | None
    """What `used_share` would be without the machine that is worst to lose; null if there is only one."""
    survives_loss: bool
    """Whether sounds would stay on time after the loss of any one machine."""
    risks: list[str]
    """If not, why."""


def capacity_of(nodes: Mapping[str, NodeLoad], num_replicas: int) -> Capacity:
    """Return that of a site with these live nodes, whose log should have so many replicas."""
    used_share = max((node.used_cores / node.cores for node in nodes.values()), default=0.0)
    held = {seat: cores for node in nodes.values() for seat, cores in node.held.items()}
    shares = round(used_share, 2), round(max(held.values(), default=0.0), 2)
    if len(nodes) < 2:
        return Capacity(*shares, None, False, ["only one node is running"])
    risks = []
    if 2 * (sum(node.is_replica for node in nodes.values()) - 1) <= num_replicas:
        risks.append("the log would lose its majority")
    if alone := sorted(held.keys() - {seat for node in nodes.values() for seat in node.standing_by}):
        risks.append(f"no standby is ready for {', '.join(alone)}")
    share, lost, heir = max(
        (cores / nodes[heir].cores, lost, heir)
        for lost in nodes
        for heir, cores in _used_without(nodes, lost).items()
    )
    if share > _FULL:
        risks.append(f"without {lost}, {heir} would need {share:.0%} of its cores")
    return Capacity(*shares, round(share, 2), not risks, risks)


def _used_without(nodes: Mapping[str, NodeLoad], lost: str) -> dict[str, float]:
    """Return the cores that each other node would use, once it had its share of a lost node's work."""
    gone, rest = nodes[lost], {name: node for name, node in nodes.items() if name != lost}
    # Half of serving is for a node's own senders and clients. Every node does the other half for itself.
    passed_on = gone.serving_cores * gone.speed / 2 / len(rest)
    used = {name: node.used_cores + passed_on / node.speed for name, node in rest.items()}
    for seat, cores in gone.held.items():
        heirs = [name for name, node in rest.items() if seat in node.standing_by] or list(rest)
        heir = min(heirs, key=lambda name: used[name] / rest[name].cores)
        used[heir] += max(cores * gone.speed / rest[heir].speed - rest[heir].standing_by.get(seat, 0.0), 0.0)
    return used
