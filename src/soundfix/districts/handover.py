"""What a change of plan means for each district, such that no array loses its past.

A district works that out alone, from the new plan and the last epoch before it. That epoch has every array's
past, because no plan is replaced until each district to which it gave placed arrays has answered it.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from soundfix.districts.assignment import Assignment
from soundfix.districts.compose import compose
from soundfix.districts.plan import NO_DISTRICT, Plan
from soundfix.districts.seeding import Seeder
from soundfix.districts.stitching.stitch import Stitch
from soundfix.districts.version import Version
from soundfix.model.arrays import Ints

# A calibrator whose map has a greater share of arrays that it no longer reads solves them in vain.
_MOST_UNREAD_SHARE = 0.25


class Inheritance(NamedTuple):
    """The last epoch before a plan."""

    plan_number: int
    plan: Plan
    stitch: Stitch
    versions: Callable[[Sequence[int]], Sequence[Version]]
    """Returns the versions that the epoch names, of those of some districts that have one."""


def with_homes_kept(plan: Plan, earlier: Plan, placed: Ints) -> Plan | None:
    """Return a plan in which every array that has ever been `placed` has a home, where its past is kept.

    One that the plan leaves out stays where it was, or goes with most of a district that has ended.
    None refuses a plan with no district, if a map has come since the planner looked.
    """
    if not len(homeless := placed[plan.home_of(placed) == NO_DISTRICT]):
        return plan
    if not plan.districts:
        return None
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


def heirs_of(plan: Plan, earlier: Plan, placed: Ints) -> set[int]:
    """Return the districts that a plan makes home to `placed` arrays which had another home."""
    homes = plan.home_of(placed)
    return set(np.unique(homes[homes != earlier.home_of(placed)]).tolist())


def seed_for(
    assignment: Assignment, version: Version, before: Inheritance, num_arrays: int
) -> Version | None:
    """Return what a district must start again from, to follow a new assignment; or None if it can carry on.

    `version` is its newest. Only the districts that it takes arrays from, or reads, are loaded.
    """
    read = assignment.read(num_arrays)
    homes = before.plan.home_of(read)
    gained = read[assignment.owns(read) & (homes != assignment.district) & (homes != NO_DISTRICT)]
    # A version of the uncut site has no pieces, and an older one is of a district that had since ended.
    is_fit = version.plan >= max(before.plan_number, 1)
    is_fit &= np.isin(version.arrays, read, invert=True).sum() <= _MOST_UNREAD_SHARE * len(version.arrays)
    if is_fit and not len(gained):
        return None
    versions = before.versions(np.setdiff1d(homes, NO_DISTRICT).tolist())
    # A seed keeps its sigmas for good, so they must not have the steps of one epoch in them.
    stepless = {key: replace(each, steps_m=None) for key, each in before.stitch.alignments.items()}
    seeder = Seeder(compose(before.plan, replace(before.stitch, alignments=stepless), versions), num_arrays)
    if is_fit and seeder.has_pasts(version, gained):
        return None
    seed = seeder.seed(assignment, version)
    return replace(seed, calibration=replace(seed.calibration, forgotten=_forgotten_by_all(versions)))


def _forgotten_by_all(versions: Sequence[Version]) -> tuple[str, ...]:
    """Return the withdrawals that every one of some districts has acted on. A seed still owes the others."""
    lists = [version.calibration.forgotten for version in versions]
    return tuple(name for first in lists[:1] for name in first if all(name in each for each in lists))
