"""Only the working map's own package assigns to it, and its states follow its transitions."""

import ast
from pathlib import Path

import numpy as np
import pytest

import soundfix
from soundfix.calibrate.state.working_map import (
    PLACED,
    TRACKED,
    WEATHER,
    ClockState,
    FrameState,
    PlacementState,
    WorkingMap,
)
from soundfix.model.calibration import Reason
from soundfix.model.report import REPORT

MAPS = {"working_map", "_working_map", "draft"}


def is_part_of_a_map(node, aliases):
    """Indexing may give a view, so it counts. A call such as `take` or `copy` gives a table of its own."""
    while isinstance(node, ast.Subscript | ast.Attribute):
        if getattr(node, "attr", None) in MAPS:
            return True
        node = node.value
    return getattr(node, "id", None) in MAPS | aliases


def targets_with_values(node):
    for target in getattr(node, "targets", None) or [node.target]:
        if isinstance(target, ast.Tuple):
            yield from zip(target.elts, getattr(node.value, "elts", [None] * len(target.elts)), strict=False)
        else:
            yield target, node.value


def lines_that_assign(source):
    for function in (node for node in ast.walk(ast.parse(source)) if isinstance(node, ast.FunctionDef)):
        aliases, kinds = set(), ast.Assign | ast.AugAssign | ast.NamedExpr
        nodes = [node for node in ast.walk(function) if isinstance(node, kinds)]
        for node in sorted(nodes, key=lambda node: node.lineno):
            for target, value in targets_with_values(node):
                if isinstance(target, ast.Name) and not isinstance(node, ast.AugAssign):
                    (aliases.add if is_part_of_a_map(value, aliases) else aliases.discard)(target.id)
                elif is_part_of_a_map(getattr(target, "value", target), aliases):
                    yield node.lineno


def test_no_other_module_assigns_to_a_working_map():
    paths = [
        path for path in Path(soundfix.__file__).parent.rglob("*.py") if path.parent.name != "working_map"
    ]
    sources = {path: text for path in paths if "working_map" in (text := path.read_text())}
    assert [f"{path.name}:{line}" for path, text in sources.items() for line in lines_that_assign(text)] == []


@pytest.mark.parametrize(
    "body",
    [
        "self._working_map.clocks['fresh'][rows] = True",
        "rows, watched = 3, working_map.arrays[3]; watched['clock'] = -1",
        "shown = draft.placements['shown']; shown &= kept",
        "working_map.frame_states[0].passes_due += 1",
    ],
)
def test_the_search_finds_assignments_through_views(body):
    assert list(lines_that_assign(f"def change(): {body}")) == [1]


def test_an_estimate_cannot_change_a_state():
    with pytest.raises(ValueError, match="shown"):
        WorkingMap().restate_placements(slice(None), position_sigma_m=1.0, shown=True)


def test_each_transition_leads_to_the_state_that_names_it():
    site, first, true = WorkingMap(), np.array([0]), np.array([True])
    site.know_arrays(1)
    site.note_reports(np.zeros(1, REPORT), first)
    site.add_frame(FrameState(0.0), np.zeros(1, WEATHER))
    linked, none = np.zeros(1, TRACKED), np.zeros(0, REPORT)
    linked["fresh"] = True
    for transition, arguments, placement, clock in [
        (site.know_arrays, [1], "UNPLACED", "UNKNOWN"),
        (site.place, [np.zeros(1, PLACED)], "ROUGH", "UNKNOWN"),
        (site.start_clocks, [linked], "ROUGH", "FRESH"),
        (site.guess_time, [first], "ROUGH", "FRESH"),
        (site.show, [first, true, first], "PROVISIONAL", "FRESH"),
        (site.end_passes, [0], "PROVISIONAL", "UNANCHORED"),
        (site.anchor_time, [0], "PROVISIONAL", "TRACKED"),
        (site.confirm, [first, true], "CONFIRMED", "TRACKED"),
        (site.withdraw_clocks, [first, 5.0, 1, none, Reason.CLOCK_STEPPED], "CONFIRMED", "UNKNOWN"),
        (site.set_receipt_clocks, [np.zeros(1, TRACKED)], "CONFIRMED", "BY_RECEIPTS"),
        (site.step_clocks, [first, 1.0, 0.01], "CONFIRMED", "TRACKED"),
        (site.unconfirm, [0], "PROVISIONAL", "TRACKED"),
        (site.part_frame, [first, 8.0], "ROUGH", "TRACKED"),
        (site.unplace, [first, 9.0, 2, Reason.MOVED], "UNPLACED", "UNKNOWN"),
    ]:
        transition(*arguments)
        assert site.placement_states()[0] == PlacementState[placement], transition.__name__
        assert site.clock_states()[0] == ClockState[clock], transition.__name__
