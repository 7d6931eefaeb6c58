"""Gives each bang's line its kind by the rule in `locate/fit/kind.py`, whichever solver proposed it."""

import struct

import numpy as np
from msgspec.structs import replace

from soundfix.locate.fit.aloft import SUMS_SHAPE, WAY, is_aloft
from soundfix.locate.fit.kind import kind_of_bang, needs_ground
from soundfix.locate.proposal import Proposal, Sort
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import Calibration
from soundfix.model.jit import brief
from soundfix.model.location import Location, MayBe
from soundfix.model.report import GUNSHOT_KIND, MAX_KINDS, OTHER_KIND, REPORT
from soundfix.site.bursts.readings import read_by_map
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.places import SHOT
from soundfix.site.feed.plausibility import ranges_to_m
from soundfix.site.storage.labels import Labels

_ENGINE_S = 60.0  # No bang, and no peal of thunder, has lasted this long.
_BANG = np.dtype(
    [
        ("start", "i8"),  # Its reports are these, among those of all the proposals.
        ("stop", "i8"),
        ("commonest", "i8"),
        ("is_joint", "i8"),
        ("was_shot", "i8"),
        ("source_m", "f8", 3),
        ("kind", "i8"),  # These two are what is found.
        ("is_engine", "i8"),
    ]
)
_ROW = struct.Struct("5q3d2q")


def with_site_kinds(
    proposals: list[Proposal], olds: list[Location | None], reports: Table, clock_rows: Ints, solved: Epoch
) -> list[Proposal]:
    """Return some proposals with the kinds and sorts that their lines get, as revisions of any `olds`.

    `reports` are the `REPORT` rows of one proposal after another.
    """
    bangs, places, stop, judged = bytearray(), [], 0, list(proposals)
    for place, each in enumerate(proposals):
        start, stop = stop, stop + len(each.report_ids)
        if (each.kind == OTHER_KIND or each.is_joint) and (fix := each.fix) and each.sort == Sort.BANG:
            was_shot = (old := olds[place]) is not None and old.kind == SHOT
            bangs += _ROW.pack(
                start, stop, each.kind, each.is_joint, was_shot, fix.x_m, fix.y_m, fix.z_m, 0, 0
            )
            places.append(place)
    if not places:
        return judged
    found = solved.calibration
    _judge(np.frombuffer(bangs, _BANG), reports, clock_rows, found.clocks, found.placements)
    for place, row in zip(places, _ROW.iter_unpack(bangs), strict=True):
        (start, stop, commonest, _, was_shot, _, _, _, kind, is_engine), each = row, proposals[place]
        if is_engine:
            judged[place] = replace(each, sort=Sort.LASTING)
        elif needs_ground(commonest, kind, was_shot) and _was_aloft(
            each, olds[place], reports[start:stop], solved
        ):
            # The doubt stays with its event, since the estimator may bend the map until a clap fits it.
            judged[place] = replace(each, kind=commonest, may_be=MayBe.THUNDER)
        elif kind != each.kind:
            judged[place] = replace(each, kind=kind)
    return judged


def proves_shot(proposal: Proposal, old: Location, solved: Epoch, labels: Labels) -> bool:
    """Return whether a second opinion shows that an event of another kind is a gunshot."""
    if old.kind == SHOT:
        return False
    clock_rows, _ = solved.clock_index.read(reports := labels.reports(proposal.report_ids))
    return with_site_kinds([proposal], [old], reports, clock_rows, solved)[0].kind == GUNSHOT_KIND


def warm_up_kinds() -> None:
    """Compile, or load from the cache, the code that judges bangs."""
    found = Calibration()
    _judge(np.zeros(0, _BANG), np.zeros(0, REPORT), np.zeros(0, np.int64), found.clocks, found.placements)
    _is_aloft(np.zeros(0, WAY), 0.0, False)


def _was_aloft(bang: Proposal, old: Location | None, reports: Table, solved: Epoch) -> bool:
    read, fix, time_s = read_by_map(reports, solved), bang.fix, bang.time_s
    assert fix is not None
    ways, speed_mps = np.empty(len(read), WAY), read["speed_mps"]
    ways["x_m"], ways["y_m"] = (read["position_m"][:, :2] - (fix.x_m, fix.y_m)).T
    ways["length_m"] = speed_mps * (read["time_s"] - time_s)
    ways["variance_m2"] = (speed_mps * read["clock_sigma_s"]) ** 2 + read["position_sigma_m"] ** 2
    may_be_thunder = old is not None and old.may_be == MayBe.THUNDER
    return _is_aloft(ways, float(solved.calibration.noise.ground_slope), may_be_thunder)


@brief
def _is_aloft(ways: Table, ground_slope: float, may_be_thunder: bool) -> bool:
    return is_aloft(ways, ground_slope, may_be_thunder, np.empty(SUMS_SHAPE))


@brief
def _judge(bangs: Table, reports: Table, clock_rows: Ints, clocks: Table, placements: Table) -> None:
    for bang in bangs:
        own, source_m = slice(bang["start"], bang["stop"]), bang["source_m"]
        # Arrays that began to hear an engine together go on to report it together, which passes for a bang.
        num_lasting = np.count_nonzero(reports[own]["duration_s"] > _ENGINE_S)
        bang["is_engine"] = bang["commonest"] == OTHER_KIND and 2 * num_lasting > len(reports[own])
        if bang["is_joint"]:
            # The estimator's kind only chose its model of the sound, and leans toward a shot.
            votes = np.zeros(MAX_KINDS, np.int64)
            for report in reports[own]:
                votes[report["kind"]] += 1
            if votes[bang["commonest"]] < votes.max():
                bang["commonest"] = votes.argmax()
        ranges_m = ranges_to_m((source_m[0], source_m[1], source_m[2]), clock_rows[own], clocks, placements)
        bang["kind"] = kind_of_bang(bang["commonest"], bang["was_shot"] != 0, reports[own], ranges_m)
