"""Judges one sound against the clocks and the air as they stand.

Its place, time and gust are solved and eliminated, which leaves each of its reports with a residual against
all the others.
"""

import math

import numpy as np

from soundfix.calibrate.resect.case import NUM_UNKNOWNS
from soundfix.calibrate.resect.fit import linearise
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.estimates import clock_covariance
from soundfix.compiler.small_matrices import invert
from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled
from soundfix.model.measurement import read_direction
from soundfix.model.tables import rows_of, stable_order
from soundfix.model.vectors import vector

# One report of a trusted sound, and what following that sound showed of it.
FOLLOWED = np.dtype(
    [
        ("array_time_s", "f8"),
        ("doa", "f8", 3),  # in the frame
        ("position_m", "f8", 3),  # this and the next two are its array's
        ("top", "f8", 3),
        ("sensing", "i8"),
        ("variance", "f8", 2),  # of its time and its bearing, without the clock's
        ("clock", "i8"),
        # Against the sound's other reports:
        ("surprise", "f8", 2),  # the errors of time and bearing, in sigmas
        ("precision", "f8", 2),
        ("toward", "f8", 2),
        ("offset_s", "f8"),  # its clock's, as this report alone has it
        ("offset_variance", "f8"),
        ("weight", "f8"),  # its sound's
    ],
    align=True,
)

# A sound's unknowns: its place, its time, and its air's speed and wind.
_SIZE = 7
_TIME = 3
_AIR = 4
PLACE_PRECISION = (100.0**-2, 100.0**-2, 8.0**-2, 1.0)  # about the associator's answer; metres and seconds
_DOF = 4.0  # the tails of onset errors and of bearings
_REWEIGHTINGS = 3  # the associator's answer is already near
_LEAST_FREE = 1e-6  # of a row's variance, where it alone has set its sound


def rows_by_sound(
    association: Association, landmarks: Table, working_map: WorkingMap
) -> tuple[Table, Ints, Ints]:
    """Return `FOLLOWED` rows, yet to be judged. Those of sound j are order[starts[j] : starts[j + 1]]."""
    placements, matches = (
        rows_of(working_map.placements, association.placements(working_map)),
        association.matches,
    )
    time_s, azimuth_rad, _ = association.sigmas(working_map)
    rows = np.zeros(len(matches), FOLLOWED)
    rows["array_time_s"], rows["clock"] = association.reports["array_time_s"], matches["clock"]
    rows["doa"] = np.matvec(placements["frame_from_array"], association.reports["doa"])
    rows["position_m"], rows["weight"] = placements["position_m"], landmarks["weight"][matches["sound"]]
    rows["top"], rows["sensing"] = placements["frame_from_array"][:, :, 2], placements["sensing"]
    misplaced_s = placements["position_sigma_m"] / landmarks["speed_mps"][matches["sound"]]
    rows["variance"][:, 0] = time_s**2 + misplaced_s**2
    rows["variance"][:, 1] = azimuth_rad**2 + placements["heading_sigma_rad"] ** 2
    order = stable_order(matches["sound"])
    return rows, order, np.searchsorted(matches["sound"][order], np.arange(len(landmarks) + 1))


@compiled
def judge_sound(
    landmark: Table, air: Table, members: Ints, rows: Table, clocks: Table
) -> tuple[Floats, Floats, Floats, Floats]:
    """Solve a landmark, and fill in its rows' verdicts.

    Return its system and each row's robust precision. Then, for each clock and each part of the air, the
    sound's pull on it and the information in that, were their errors independent.
    """
    landmark["speed_mps"] = air["speed_mps"]
    landmark["wind_mps"][0], landmark["wind_mps"][1] = air["wind_mps"][0], air["wind_mps"][1]
    system = _linearise_sound(landmark, members, rows, clocks)
    step, covariance, precisions = _solve_sound(system, air)
    by_clock, by_air = np.zeros((len(members), 2)), np.zeros((3, 2))
    for k in range(len(members)):
        row = rows[members[k]]
        by_clock[k, 0], by_clock[k, 1] = _judge_report(system[k], precisions[k], step, covariance, row)
        _measure_clock(clocks[row["clock"]], row)
    for a in range(3):
        prior = air["variance"][a] + air["gust_variance"][a]
        by_air[a, 0] = step[_AIR + a] / prior
        by_air[a, 1] = (1 - covariance[_AIR + a, _AIR + a] / prior) / prior
        landmark["position_m"][a] += step[a]
    landmark["time_s"] += step[_TIME]
    landmark["speed_mps"] += step[_AIR]
    landmark["wind_mps"][0] += step[_AIR + 1]
    landmark["wind_mps"][1] += step[_AIR + 2]
    landmark["sigma_m"] = math.sqrt(max(covariance[0, 0], covariance[1, 1]))
    return system, precisions, by_clock, by_air


@compiled
def _linearise_sound(landmark: Table, members: Ints, rows: Table, clocks: Table) -> Floats:
    """Return (reports, time and bearing, _SIZE + 2): the slopes, then the error and its variance."""
    system, by_array = np.zeros((len(members), 2, _SIZE + 2)), np.zeros((3, NUM_UNKNOWNS + 1))
    for k in range(len(members)):
        row = rows[members[k]]
        clock = clocks[row["clock"]]
        since_s = row["array_time_s"] - clock["reference_array_time_s"]
        site_time_s = row["array_time_s"] - clock["offset_s"] - clock["drift"] * since_s
        reading = read_direction(vector(row["doa"]), vector(row["top"]), row["sensing"])
        range_m, _ = linearise(landmark, row["position_m"], site_time_s, since_s, reading, by_array)
        for part in range(2):
            for axis in range(3):
                system[k, part, axis] = -by_array[part, axis]
            system[k, part, _SIZE], system[k, part, _SIZE + 1] = by_array[part, -1], row["variance"][part]
        system[k, 0, _SIZE + 1] += clock_covariance(clock, row["array_time_s"])[0]
        flight_s = range_m / landmark["speed_mps"]
        system[k, 0, _TIME], system[k, 0, _AIR] = 1.0, -flight_s / landmark["speed_mps"]
        for axis in range(2):
            system[k, 0, _AIR + 1 + axis] = flight_s * system[k, 0, axis]
            system[k, 1, _AIR + 1 + axis] = flight_s * system[k, 1, axis]
            row["toward"][axis] = system[k, 0, axis] * landmark["speed_mps"]
    return system


@compiled
def _solve_sound(system: Floats, air: Table) -> tuple[Floats, Floats, Floats]:
    """Return the step in the sound's unknowns, its covariance, and each row's robust precision."""
    step, gradient, matrix = np.zeros(_SIZE), np.zeros(_SIZE), np.zeros((_SIZE, _SIZE))
    precisions = np.zeros((len(system), 2))
    for _ in range(_REWEIGHTINGS):
        for a in range(_SIZE):
            gradient[a] = 0.0
            for b in range(_SIZE):
                matrix[a, b] = 0.0
        for a in range(_AIR):
            matrix[a, a] = PLACE_PRECISION[a]
        for a in range(3):
            matrix[_AIR + a, _AIR + a] = 1 / (air["variance"][a] + air["gust_variance"][a])
        for k in range(len(system)):
            for part in range(2):
                line = system[k, part]
                misfit = _left_over(line, step) ** 2 / line[_SIZE + 1]
                precision = precisions[k, part] = (_DOF + 1) / (_DOF + misfit) / line[_SIZE + 1]
                for a in range(_SIZE):
                    gradient[a] += precision * line[a] * line[_SIZE]
                    for b in range(_SIZE):
                        matrix[a, b] += precision * line[a] * line[b]
        invert(matrix, _SIZE)
        for a in range(_SIZE):
            step[a] = 0.0
            for b in range(_SIZE):
                step[a] += matrix[a, b] * gradient[b]
    return step, matrix, precisions


@kernel
def _judge_report(
    lines: Floats, precisions: Floats, step: Floats, covariance: Floats, row: Table
) -> tuple[float, float]:
    """Fill in the row's verdict, and return its time's pull on its clock and the information in that."""
    pull = information = 0.0
    for part in (1, 0):
        line, followed = lines[part], 0.0
        for a in range(_SIZE):
            for b in range(_SIZE):
                followed += line[a] * covariance[a, b] * line[b]
        free = max(1 - precisions[part] * followed, _LEAST_FREE)
        row["precision"][part] = 1 / (line[_SIZE + 1] + followed / free)
        row["surprise"][part] = _left_over(line, step) / free * math.sqrt(row["precision"][part])
        pull, information = precisions[part] * _left_over(line, step), precisions[part] * free
    return pull, information


@kernel
def _left_over(line: Floats, step: Floats) -> float:
    error = line[_SIZE]
    for a in range(_SIZE):
        error -= line[a] * step[a]
    return float(error)


@kernel
def _measure_clock(clock: Table, row: Table) -> None:
    variance, since_s = 1 / row["precision"][0], row["array_time_s"] - clock["reference_array_time_s"]
    row["offset_s"] = clock["offset_s"] + clock["drift"] * since_s + row["surprise"][0] * math.sqrt(variance)
    row["offset_variance"] = variance - clock_covariance(clock, float(row["array_time_s"]))[0]
