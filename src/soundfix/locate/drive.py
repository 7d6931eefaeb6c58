"""Runs the two compiled loops in turn: the one that takes reports, and the sweeps that follow runs."""

import math
import struct
from collections.abc import Callable

from soundfix.locate.kernels.reference import as_argument
from soundfix.locate.proposal import RUN_DOUBTS, Fix, Proposal, Sort
from soundfix.locate.state.memory import NOBODY, Memory
from soundfix.locate.state.proposed import PROPOSED
from soundfix.locate.state.scene import Scene
from soundfix.locate.stream import advance
from soundfix.locate.sustained.sweep import sweep
from soundfix.locate.sustained.workspace import Workspace
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.location import MayBe

# This unpacks a row in a fifth of the time that NumPy takes.
_ROW = struct.Struct("".join(PROPOSED[name].char for name in PROPOSED.names or ()))
_OF_BANG: tuple[Sort, tuple[int, ...], MayBe | None] = Sort.BANG, (), None


def drive(
    scene: Scene,
    memory: Memory,
    workspace: Workspace,
    reports: Table,
    clock_rows: Ints,
    times_s: Floats,
    now_s: float,
    widen: Callable[[Memory], Memory] | None = None,
) -> list[Proposal]:
    """Take the reports, let time run to `now_s`, and return what was proposed.

    `widen` gives the same memory with more room for reports. A batch has enough from the start.
    """
    scratch, proposals, taken = memory.scratch, list[Proposal](), 0
    arguments = as_argument(scene), as_argument(memory)
    while taken <= len(reports):
        taken = advance(*arguments, reports, clock_rows, times_s, taken, now_s)
        proposals += _take_proposals(memory)
        if taken <= len(reports) and widen and scratch["wants_room"]:
            memory, scratch["wants_room"] = widen(memory), False
            arguments = as_argument(scene), as_argument(memory)
        while taken <= len(reports) and scratch["sweep_s"] <= scratch["now_s"]:
            sweep(*arguments, workspace.work, workspace.drafts)
            proposals += _take_proposals(memory)
    return proposals


def _take_proposals(memory: Memory) -> list[Proposal]:
    scratch = memory.scratch
    if not (count := scratch["num_proposed"]):
        return []
    ids = memory.proposed_ids[: scratch["num_proposed_ids"]].tolist()
    lines = _ROW.iter_unpack(memory.proposed[:count].tobytes())
    scratch["num_proposed"] = scratch["num_proposed_ids"] = 0
    proposals = []
    for (
        track,
        decided_s,
        first,
        stop,
        kind,
        time_s,
        region,
        x_m,
        y_m,
        z_m,
        xx,
        xy,
        yy,
        odds,
        heir,
        sort,
        doubt,
        kin,
        is_refinement,
    ) in lines:
        fix = None if math.isnan(xx) else Fix(x_m, y_m, z_m, (xx, xy, yy), odds)
        merged_into = None if heir == NOBODY else heir
        listed, doubts = ids[first:stop], _OF_BANG
        if sort:
            doubts = Sort(sort), tuple(ids[stop : stop + kin]), RUN_DOUBTS[doubt]
        proposals.append(
            Proposal(
                track,
                decided_s,
                listed,
                kind,
                time_s,
                region,
                fix,
                merged_into,
                *doubts,
                False,
                is_refinement > 0,
            )
        )
    return proposals
