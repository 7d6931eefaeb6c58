"""Runs the two compiled loops in turn: the one that takes reports, and the sweeps that follow runs."""

import math

from soundfix.locate.kernels.reference import as_argument
from soundfix.locate.proposal import RUN_DOUBTS, Fix, Proposal, Sort
from soundfix.locate.state.memory import NOBODY, Memory
from soundfix.locate.state.scene import Scene
from soundfix.locate.stream import advance
from soundfix.locate.sustained.sweep import sweep
from soundfix.locate.sustained.workspace import Workspace
from soundfix.model.arrays import Floats, Ints, Table


def drive(
    scene: Scene,
    memory: Memory,
    workspace: Workspace,
    reports: Table,
    clock_rows: Ints,
    times_s: Floats,
    now_s: float,
) -> list[Proposal]:
    """Take the reports, let time run to `now_s`, and return what was proposed."""
    scratch, proposals, taken = memory.scratch, list[Proposal](), 0
    arguments = as_argument(scene), as_argument(memory)
    while taken <= len(reports):
        taken = advance(*arguments, reports, clock_rows, times_s, taken, now_s)
        proposals += _take_proposals(memory)
        while taken <= len(reports) and scratch["sweep_s"] <= scratch["now_s"]:
            sweep(*arguments, workspace.work, workspace.drafts)
            proposals += _take_proposals(memory)
    return proposals


def _take_proposals(memory: Memory) -> list[Proposal]:
    scratch = memory.scratch
    if not scratch["num_proposed"]:
        return []
    ids = memory.proposed_ids[: scratch["num_proposed_ids"]].tolist()
    lines = memory.proposed[: scratch["num_proposed"]].tolist()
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
        own = track, decided_s, ids[first:stop], kind, time_s, region, fix, merged_into
        if sort:
            proposals.append(Proposal(*own, Sort(sort), tuple(ids[stop : stop + kin]), RUN_DOUBTS[doubt]))
        else:
            proposals.append(Proposal(*own, is_refinement=is_refinement))
    return proposals
