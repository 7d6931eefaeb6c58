"""The parts' plan: what it should be, and the step that leads there.

A part reads its future arrays before it owns them. So ground moves in two plans: the first widens the
gainer's margin, and the second changes the homes. A site that one core holds keeps `WHOLE_SITE`.

An array is *loose* if it is in no block: it has no district, or no place in a district that is divided.
Nothing can be located from it, so it costs little. Part 0 reads the loose arrays unless they are very many,
as at the cold start of a large site. They then have no part.
"""

import math
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

import numpy as np

from soundfix.districts.cutting.redrawing import members
from soundfix.districts.overview import Overview
from soundfix.districts.plan import NO_DISTRICT, WHOLE_SITE, Plan
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.calibration import Calibration
from soundfix.site.balancing.blocks import Block, Blocks, Margins, regions_of
from soundfix.site.balancing.grouping import NO_PART, OVERFULL, ROOMY, regrouped
from soundfix.site.balancing.loads import PartOptions

_MOST_LOOSE = 2.0  # Part 0 gives the loose arrays up when they are more than so many parts' worth.
_QUIET_LOOSE = 0.25  # It takes them again only if they have less than this share of a part's load.
_MARGIN_SLACK = 0.01  # A margin that is wrong in no more than this share of its arrays is not worth a plan.
# So many arrays fill a part at a peak. It then takes so many cores, with its standby and all other work.
_PEAK_ARRAYS, _CORES_A_PEAK_PART = 8000, 2.0
_USUAL_READ = 1.1  # With their margins, the parts read about this many times the whole site.

_NO_ARRAYS = np.zeros(0, np.int64)

CalibrationOf = Callable[[Ints], Calibration]
"""Given arrays, returns the newest calibration in which array i is the i-th of them."""


@dataclass(frozen=True, slots=True, kw_only=True, eq=False)
class Survey:
    """All that the next plan depends on, but for the calibration."""

    parts: Plan
    loads_hz: Floats
    """`Loads.means_hz`, with a row for each array of the roster."""
    present: Mask
    """By array: whether it counts, and is not a name that was retired or came to nothing."""
    options: PartOptions
    num_cores: int
    """How many parts the site's machines could run at once."""
    may_merge: bool
    """Whether the load has been counted for long enough to believe that it is low."""
    peak_arrays: float = math.inf
    """A part is also meant for no more arrays than it could follow at a peak, if the machines have room."""
    may_recut: bool = False
    """Whether to try a fresh cut of the whole site, which takes seconds and moves many arrays."""
    places: Overview = field(default_factory=Overview)
    """The newest map. Without it, a part reads the whole margins of its districts."""


def is_small(num_arrays: int, load_hz: float, options: PartOptions) -> bool:
    """Return whether a site of one part stays so, which needs no survey."""
    return max(num_arrays / options.arrays, load_hz / options.load_hz) <= OVERFULL


def peak_arrays(num_arrays: int, machines_cores: Collection[float]) -> float:
    """Return `Survey.peak_arrays`, given the cores of each machine.

    A split takes seconds of CPU time and leaves the part late meanwhile, so a site that has the machines
    for its peak is cut for that beforehand. One on a single machine saves its memory instead.
    """
    num_parts = sum(machines_cores) / _CORES_A_PEAK_PART
    if len(machines_cores) < 2 or num_parts < 2:
        return math.inf
    return max(_PEAK_ARRAYS, _USUAL_READ * num_arrays / num_parts)


def wanted_plan(survey: Survey, districts: Plan, calibration_of: CalibrationOf) -> Plan:
    """Return the plan that the site should come to."""
    num_arrays, options = len(survey.loads_hz), survey.options
    shares = np.column_stack([survey.loads_hz / options.load_hz, survey.present / options.arrays])
    homes, block_shares = survey.parts.homes(num_arrays), shares
    if survey.peak_arrays < options.arrays:
        block_shares = np.column_stack([shares[:, :-1], survey.present / survey.peak_arrays])
    blocks, is_uncut = [], districts.default_home != NO_DISTRICT
    margins = Margins(survey.places, num_arrays)
    for district, own in members(districts.homes(num_arrays)).items():
        # The districts' plan may be newer than the survey, and know more arrays.
        whole = Block(own, districts.margins[district][districts.margins[district] < num_arrays])
        drawn = margins.redrawn(whole)
        if _is_divided(whole, homes, block_shares, survey.may_merge):
            whole = Block(own, np.union1d(whole.margin, drawn.margin))
            regions = regions_of(whole, calibration_of(np.union1d(*whole)))
            if is_uncut or 2 * sum(len(each.own) for each in regions) > len(own):
                blocks += regions
                continue
        blocks.append(drawn)
    before = np.array([_commonest(homes[block.own]) for block in blocks], np.int64)
    most_parts = max(survey.num_cores, math.ceil(OVERFULL * shares[:, -1].sum()), 1)
    after = regrouped(
        Blocks(blocks, block_shares),
        before,
        most_parts,
        may_merge=survey.may_merge,
        may_recut=survey.may_recut,
    )
    home, reads = np.full(num_arrays, NO_PART), {0: [_NO_ARRAYS]}
    for block, part in zip(blocks, after.tolist(), strict=True):
        home[block.own] = part
        reads.setdefault(part, []).append(block.margin)
    default_home = _home_of_loose(shares[home == NO_PART].sum(axis=0), survey.parts)
    home[home == NO_PART] = default_home
    return _plan(home, reads, default_home) if home.any() else WHOLE_SITE


def steps_to(plan: Plan, wanted: Plan) -> list[Plan]:
    """Return the plans that lead from one to another: none, one, or two with time to read between them."""
    return [] if _will_do(plan, wanted) else list(dict.fromkeys([_first_step(plan, wanted), wanted]))


def _first_step(plan: Plan, wanted: Plan) -> Plan:
    """Return the plan in which each part reads all that it will, or `wanted` if no array changes parts."""
    num_arrays = max(len(plan.home), len(wanted.home))
    now, then = plan.homes(num_arrays), wanted.homes(num_arrays)
    if not (moves := (now != then) & (now != NO_PART) & (then != NO_PART)).any():
        return wanted
    reads = {
        part: [
            plan.margins.get(part, _NO_ARRAYS),
            wanted.margins.get(part, _NO_ARRAYS),
            np.flatnonzero(moves & (then == part)),
        ]
        for part in {*wanted.margins, *np.unique(now[moves]).tolist()}
    }
    return _plan(np.where(moves, now, then), reads, wanted.default_home)


def _will_do(plan: Plan, wanted: Plan) -> bool:
    """Return whether a plan has the homes of another, and very nearly its margins."""
    num_arrays = max(len(plan.home), len(wanted.home)) + 1
    return (
        plan.districts == wanted.districts
        and np.array_equal(plan.homes(num_arrays), wanted.homes(num_arrays))
        and all(
            len(np.setxor1d(margin, plan.margins[part], assume_unique=True)) <= _MARGIN_SLACK * len(margin)
            for part, margin in wanted.margins.items()
        )
    )


def _is_divided(district: Block, homes: Ints, shares: Floats, may_merge: bool) -> bool:
    """Return whether a district should go by its regions, if it has a map."""
    fullness = shares[np.concatenate(district)].sum(axis=0).max()
    is_shared = len(np.setdiff1d(homes[district.own], NO_PART)) > 1
    return bool(fullness > ROOMY or not may_merge if is_shared else fullness > OVERFULL)


def _home_of_loose(shares: Floats, plan: Plan) -> int:
    load, number = shares[:-1].max(), shares[-1]
    if plan.default_home == NO_PART:
        return 0 if number <= ROOMY * _MOST_LOOSE and load <= _QUIET_LOOSE else NO_PART
    return 0 if number <= _MOST_LOOSE else NO_PART


def _commonest(homes: Ints) -> int:
    """Return the part that is home to most of some arrays, or NO_PART if most have none."""
    return int(np.bincount(homes - NO_PART).argmax()) + NO_PART


def _plan(home: Ints, reads: dict[int, list[Ints]], default_home: int) -> Plan:
    read = {part: np.unique(np.concatenate(reads[part])) for part in sorted(reads)}
    return Plan(home, {part: each[home[each] != part] for part, each in read.items()}, default_home)
