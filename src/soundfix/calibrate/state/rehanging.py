"""What counts as a turn, and how a turn or a move that came with the loss of a clock is recorded."""

import math

import numpy as np

from soundfix.calibrate.state.gate import PLAIN_SPOTS, confirm
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Floats
from soundfix.model.calibration import Handling, Reason

_LEAST_TURN_RAD = math.radians(6.0)  # a map's own errors and the weather can mimic a smaller one
_TURNED_SIGMAS = 3.0
_CARRIED_SIGMA_M = 6.0  # it was taken down, and may hang on another tree; the next solve measures that


def is_turned(one: Floats, other: Floats, least_rad: float = _LEAST_TURN_RAD) -> bool:
    """Whether two orientations differ enough to count as two placements."""
    return turn_rad(one, other) > least_rad


def turn_rad(one: Floats, other: Floats) -> float:
    """Return the angle between two orientations."""
    return float(np.arccos(np.clip((np.trace(one @ other.T) - 1) / 2, -1, 1)))


def rehang(
    array: int, axes: Floats, sigmas_rad: tuple[float, float], working_map: WorkingMap, intake: Intake
) -> None:
    """Give an array that lacks a clock a new placement on its old spot, if it surely faces another way.

    `sigmas_rad` are those of the heading and the tilt of its `axes`.
    """
    placed = working_map.placements.take([row := working_map.arrays["placement"][array]])
    if placed["handling"] == Handling.REMEASURED:
        _face_again(row, axes, sigmas_rad, working_map)
        return
    old_axes, confirmed = placed["frame_from_array"][0].copy(), not placed["provisional"][0]
    turned_rad = turn_rad(axes, old_axes)
    if is_turned(axes, old_axes) and turned_rad > _TURNED_SIGMAS * sigmas_rad[0]:
        placed["frame_from_array"] = axes
        placed["heading_sigma_rad"], placed["tilt_sigma_rad"] = sigmas_rad
        placed["position_sigma_m"] = placed["position_sigma_m"].clip(_CARRIED_SIGMA_M)
        placed["from_s"] = note_handling(array, Reason.TURNED, working_map, intake)
        working_map.changes.measure(array, 0.0, turned_rad)
        working_map.place(placed)
        confirm(working_map, working_map.arrays["placement"][array], PLAIN_SPOTS * confirmed)


def _face_again(row: int, axes: Floats, sigmas_rad: tuple[float, float], working_map: WorkingMap) -> None:
    """Correct a placement that began with its array's turn, and the record of that turn."""
    placements, placed = working_map.placements, working_map.placements[row]
    working_map.restate_placements(
        row, frame_from_array=axes, heading_sigma_rad=sigmas_rad[0], tilt_sigma_rad=sigmas_rad[1]
    )
    for old in placements[
        (placements["array"] == placed["array"]) & (placements["until_s"] == placed["from_s"])
    ]:
        working_map.changes.measure(int(placed["array"]), 0.0, turn_rad(axes, old["frame_from_array"]))


def note_handling(array: int, what: Reason, working_map: WorkingMap, intake: Intake) -> float:
    """Record that an array was moved or turned when it lost its clock, and return that time."""
    since_id = int(working_map.arrays["since_id"][array])
    since_s = float(intake.since(since_id)["received_s"][0])
    working_map.changes.add(array, what, since_s, since_id)
    return since_s
