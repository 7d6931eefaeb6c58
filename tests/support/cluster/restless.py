"""A stand-in for the leader's balancer, which splits, merges and moves parts far oftener than load would."""

import asyncio

import numpy as np
from scipy.spatial import KDTree

from soundfix.districts.plan import WHOLE_SITE, Plan
from soundfix.store.schema.district_epochs import Chain
from soundfix.store.schema.records import PARTS_PLAN_KEY, PartsPlan, Placing, part_seat


def cut(places_m, parts, angle_rad, margin_m):
    """Return the plan whose parts are strips of equal size."""
    rank = np.argsort(np.argsort(places_m @ [np.cos(angle_rad), np.sin(angle_rad)]))
    home = np.array(parts)[rank * len(parts) // len(rank)]
    near = {part: KDTree(places_m[home == part]).query(places_m)[0] <= margin_m for part in parts}
    return Plan(home, {part: np.flatnonzero(near[part] & (home != part)) for part in parts}, default_home=0)


def toward(plan, goal):
    """Return the plan with the first one's homes, in which each part also reads what the second gives it."""
    size, margins = len(goal.home), {}
    for part in {*plan.districts, *goal.districts}:
        read = [each.read(part, size) for each in (plan, goal) if part in each.margins]
        margins[part] = np.setdiff1d(np.concatenate(read), plan.own(part, size))
    return Plan(plan.homes(size), margins, default_home=0)


class Restless:
    """Each move is two plans: in the first the parts read their future arrays, and in the second own them."""

    def __init__(self, cluster, most_parts, every_s=6.0):
        calibration = cluster.calibration
        self.places_m = calibration.placements["position_m"][calibration.arrays["placement"], :2]
        self.margin_m = 2 * float(calibration.noise.half_range_m.max())
        self.sizes = []
        """The number of parts after each change of homes."""
        self.every_s, self._cluster, self._most_parts = every_s, cluster, most_parts
        self._planned_s, self._goal = -np.inf, None
        cluster.prepare = self._join

    def _join(self, service):
        for work in service._balancing:
            service._leader_work.remove(work)
        service._leader_work.append(lambda tenure: self._lead(service, tenure))

    def next_parts(self):
        draw = self._cluster.random
        return [
            0,
            *draw.sample(range(1, self._most_parts + 1), draw.randrange(not self.sizes, self._most_parts)),
        ]

    def next_nodes(self, part):
        """One part in four has no standby."""
        draw = self._cluster.random
        return draw.sample([node.name for node in self._cluster.nodes], draw.choice([1, 2, 2, 2]))

    async def _lead(self, service, tenure):
        cluster = self._cluster
        while True:
            await asyncio.sleep(0.1)
            if cluster.now_s < self._planned_s + self.every_s or len(service.roster.arrays) < len(
                self.places_m
            ):
                continue
            block = service._replica.ledger.setting(PARTS_PLAN_KEY).value
            plan, goal = Chain(Plan).unpack(block) if block else WHOLE_SITE, self._goal
            if goal is None:
                goal = cut(self.places_m, self.next_parts(), cluster.random.uniform(0, 7), self.margin_m)
                await self._commit(tenure, toward(plan, goal))
                self._goal = goal
            else:
                await self._commit(tenure, goal)
                self._goal = None
                self.sizes.append(len(goal.districts))
            self._planned_s = cluster.now_s

    async def _commit(self, tenure, plan):
        await tenure.commit_pieces(
            Chain(Plan).pack(plan),
            lambda last, data: PartsPlan(tenure.term, tenure.sequence, plan.districts, last, data),
        )
        placing = {part_seat(part): self.next_nodes(part) for part in plan.districts}
        await tenure.commit(Placing(tenure.term, tenure.sequence, placing))
