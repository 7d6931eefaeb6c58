"""Gives each bang's line its kind by the rule in `locate/fit/kind.py`, whichever solver proposed it."""

import numpy as np
from msgspec.structs import replace

from soundfix.locate.fit.aloft import SUMS_SHAPE, WAY, is_aloft
from soundfix.locate.fit.kind import kind_of_bang, needs_ground
from soundfix.locate.proposal import Fix, Proposal, Sort
from soundfix.model.arrays import Ints, Table
from soundfix.model.jit import brief
from soundfix.model.location import Location, MayBe
from soundfix.model.report import GUNSHOT_KIND, OTHER_KIND
from soundfix.site.bursts.readings import read_by_map
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.places import SHOT
from soundfix.site.feed.plausibility import ranges_to_m
from soundfix.site.storage.labels import Labels

_ENGINE_S = 60.0  # No bang, and no peal of thunder, has lasted this long.


def with_site_kind(proposal: Proposal, old: Location | None, solved: Epoch, labels: Labels) -> Proposal:
    """Return a proposal with the kind and sort that its line gets, as a revision of `old` if there is one."""
    fix, commonest = proposal.fix, proposal.kind
    if not fix or proposal.sort != Sort.BANG or not (commonest == OTHER_KIND or proposal.is_joint):
        return proposal
    reports, found = labels.reports(proposal.report_ids), solved.calibration
    if commonest == OTHER_KIND and 2 * np.count_nonzero(reports["duration_s"] > _ENGINE_S) > len(reports):
        # Arrays that began to hear an engine together go on to report it together, which passes for a bang.
        return replace(proposal, sort=Sort.LASTING)
    if proposal.is_joint:
        # The estimator's kind only chose its model of the sound, and leans toward a shot.
        votes = np.bincount(reports["kind"], minlength=commonest + 1)
        commonest = commonest if votes[commonest] == votes.max() else int(votes.argmax())
    was_shot, rows = old is not None and old.kind == SHOT, solved.clock_index.read(reports)[0]
    source_m = fix.x_m, fix.y_m, fix.z_m
    kind = _kind(commonest, was_shot, reports, source_m, rows, found.clocks, found.placements)
    if needs_ground(commonest, kind, was_shot) and _was_aloft(fix, proposal.time_s, reports, solved):
        # The doubt stays with its event, since the estimator may go on to bend the map until a clap fits it.
        return replace(proposal, kind=commonest, may_be=MayBe.THUNDER)
    return proposal if kind == proposal.kind else replace(proposal, kind=kind)


def proves_shot(proposal: Proposal, old: Location, solved: Epoch, labels: Labels) -> bool:
    """Return whether a second opinion shows that an event of another kind is a gunshot."""
    return old.kind != SHOT and with_site_kind(proposal, old, solved, labels).kind == GUNSHOT_KIND


def warm_up_kinds() -> None:
    """Run the kernel that only a loud bang reaches."""
    _is_aloft(np.zeros(0, WAY), 0.0)


def _was_aloft(fix: Fix, time_s: float, reports: Table, solved: Epoch) -> bool:
    read = read_by_map(reports, solved)
    ways, speed_mps = np.empty(len(read), WAY), read["speed_mps"]
    ways["x_m"], ways["y_m"] = (read["position_m"][:, :2] - (fix.x_m, fix.y_m)).T
    ways["length_m"] = speed_mps * (read["time_s"] - time_s)
    ways["variance_m2"] = (speed_mps * read["clock_sigma_s"]) ** 2 + read["position_sigma_m"] ** 2
    return _is_aloft(ways, float(solved.calibration.noise.ground_slope))


@brief
def _is_aloft(ways: Table, ground_slope: float) -> bool:
    return is_aloft(ways, ground_slope, np.empty(SUMS_SHAPE))


@brief
def _kind(
    commonest: int,
    was_shot: bool,
    reports: Table,
    source_m: tuple[float, float, float],
    clock_rows: Ints,
    clocks: Table,
    placements: Table,
) -> int:
    return kind_of_bang(commonest, was_shot, reports, ranges_to_m(source_m, clock_rows, clocks, placements))
