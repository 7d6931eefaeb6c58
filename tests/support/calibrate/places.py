"""A few arrays with ties, and the errors of their places."""

import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.calibrate.epochs.publish import Publisher
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import PLACED, TRACKED, WEATHER, FrameState, WorkingMap
from soundfix.model.calibration import NO_ROW, Calibration, Reason
from soundfix.model.earth import projection
from soundfix.model.measurement import Sensing
from soundfix.model.report import Roster
from soundfix.model.tie import Tie
from soundfix.store.schema.epochs import pack_calibration, unpack_calibration, unpack_tables

START_S, LAST_HEARD_S, HEARD_AGAIN_S = 1.8e9, 1.8e9 + 1000, 1.8e9 + 5000
ORIGIN, ALL = (10.0, 20.0), np.arange(12)
PLACES_M = np.array([complex(x, y) for x in range(0, 1201, 400) for y in range(0, 801, 400)])


def tie(array, xy_m, time_s=None, accuracy_m=4.0):
    lon, lat = projection(ORIGIN)(xy_m.real, xy_m.imag, inverse=True)
    return Tie(f"a{array}", lat, lon, accuracy_m, time_s)


class Site:
    """A working map that is changed by hand, and its publisher. Frames have the axes of the true ground."""

    def __init__(self, previous=None):
        self.roster, self.last = Roster(), previous or Calibration()
        for array in ALL:
            self.roster.arrays.add(f"a{array}")
        self.working_map = WorkingMap.resume(self.last)
        self.working_map.know_arrays(len(ALL))
        self.working_map.arrays["boot"] = self.working_map.arrays["boot"].clip(0)
        self.publisher = Publisher(
            self.working_map, Intake(self.working_map), self.roster, self.last, CalibratorOptions()
        )
        if previous is None:
            self.put(ALL, PLACES_M, self.new_frame())
            self.working_map.gaps.confirm(ALL, np.full(len(ALL), LAST_HEARD_S))

    def new_frame(self):
        air = np.zeros(1, WEATHER)
        air["speed_mps"] = 343.0
        return self.working_map.add_frame(FrameState(0.002), air)

    def put(self, arrays, xy_m, region, from_s=-np.inf, headings_rad=0.0):
        placed, clocks = np.zeros(len(arrays), PLACED), np.zeros(len(arrays), TRACKED)
        placed["array"], placed["region"], placed["from_s"], placed["until_s"] = (
            arrays,
            region,
            from_s,
            np.inf,
        )
        placed["position_m"][:, 0], placed["position_m"][:, 1] = np.real(xy_m), np.imag(xy_m)
        placed["frame_from_array"] = Rotation.from_euler("z", np.reshape(headings_rad, (-1, 1))).as_matrix()
        placed["shown"], placed["sensing"], placed["position_sigma_m"] = True, Sensing.FULL, 1.0
        clocks["array"], clocks["boot"] = arrays, self.working_map.arrays["boot"][arrays]
        clocks["from_array_time_s"], clocks["reference_array_time_s"] = -np.inf, START_S
        self.working_map.place(placed)
        self.working_map.start_clocks(clocks)
        self.working_map.confine_clocks()

    def reboot(self, array, time_s):
        self.working_map.changes.add(array, Reason.REBOOTED, time_s)
        self.working_map.arrays[["boot", "clock", "reason"]][array] = 1, NO_ROW, Reason.REBOOTED

    def leave(self, arrays):
        self.working_map.unplace(arrays, LAST_HEARD_S, 0, Reason.MOVED)
        self.working_map.arrays["last_received_s"] = HEARD_AGAIN_S

    def publish(self, ties=()):
        self.publisher.set_ties(ties)
        found = (
            self.publisher.publish(HEARD_AGAIN_S, np.zeros(len(self.working_map.placements), bool))
            or self.last
        )
        block = pack_calibration(found, None)
        self.last = unpack_calibration(block, unpack_tables([block], {}))
        return self.last


def errors_m(calibration, rows, true_m):
    """Of some placements, on the Earth."""
    placements = calibration.placements[rows]
    frames = [calibration.frames[frame] for frame in calibration.regions["frame"][placements["region"]]]
    degrees = [
        projection(frame.origin_lat_lon)(*xyz_m[:2], inverse=True)
        for frame, xyz_m in zip(frames, placements["position_m"], strict=True)
    ]
    return np.abs([complex(*projection(ORIGIN)(*each)) for each in degrees] - true_m)


def causes(calibration):
    return [cause for _, cause in calibration.rejected_ties]
