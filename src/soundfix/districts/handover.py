"""Turns a new plan into an order for each district, such that no array loses its past."""

from collections.abc import Mapping
from dataclasses import dataclass, replace

import numpy as np

from soundfix.districts.assignment import Assignment, assign
from soundfix.districts.plan import NO_DISTRICT, Plan
from soundfix.districts.seeding import Seeder
from soundfix.districts.version import Version
from soundfix.model.calibration import Calibration


@dataclass(frozen=True, slots=True, eq=False)
class Order:
    """What one district is told when the plan changes."""

    assignment: Assignment
    seed: Version | None
    """What its calibrator starts from. None if the one that is running carries on."""


def with_homes_kept(plan: Plan, earlier: Plan, site: Calibration) -> Plan:
    """Return a plan in which every array that has ever had a place has a home, where its past is kept.

    One that the plan leaves out stays where it was, or goes with most of a district that has ended.
    """
    placed = np.unique(site.placements["array"])
    if not len(homeless := placed[plan.home_of(placed) == NO_DISTRICT]):
        return plan
    count = max(len(plan.home), int(homeless.max()) + 1)
    home, before = plan.homes(count), earlier.homes(count)
    for district in np.unique(before[homeless]).tolist():
        heirs = np.append(home[(before == district) & (home != NO_DISTRICT)], plan.districts[0])
        heir = district if district in plan.margins else np.bincount(heirs).argmax()
        home[homeless[before[homeless] == district]] = heir
    plan = replace(plan, home=home)
    return replace(
        plan, margins={each: rows[plan.home_of(rows) != each] for each, rows in plan.margins.items()}
    )


def hand_over(
    plan: Plan,
    number: int,
    earlier: Plan,
    versions: Mapping[int, Version],
    site: Calibration,
    num_arrays: int,
) -> list[Order]:
    """Return the orders for the plan with this number, given the newest plan, versions and epoch."""
    seeder, before, orders = (
        Seeder(site, num_arrays),
        {each.district: each for each in assign(earlier, 0)},
        [],
    )
    for assignment in assign(plan, number):
        version = versions.get(assignment.district)
        if (
            version
            and version.plan
            and not seeder.is_needed(version, before[assignment.district], assignment)
        ):
            orders.append(Order(assignment, None))
        else:
            orders.append(Order(assignment, seeder.seed(assignment, version or Version(assignment.district))))
    return orders
