"""Notices two devices under one name on a quiet site, where heartbeats show it long before detections do."""

import numpy as np

from soundfix.calibrate.state.namesakes import Namesakes
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import Calibration
from soundfix.model.report import GUNSHOT_KIND, HEARTBEAT_KIND


class SharedNames:
    """Give it every report. A restart gives it those of some days again, so it stores nothing."""

    def __init__(self) -> None:
        self._map = WorkingMap.resume(Calibration())
        self._by_detections, self._by_beats = Namesakes(self._map), Namesakes(self._map)

    @property
    def arrays(self) -> Ints:
        """Those whose names are shared now."""
        return np.flatnonzero(self._by_detections.shared | self._by_beats.shared)

    def observe(self, reports: Table) -> None:
        """Take `REPORT` rows in order of id."""
        self._map.know_arrays(int(reports["array"].max()) + 1)
        self._by_detections.observe(reports)
        # Some devices count their heartbeats apart, so those are followed as a second set of detections.
        beats = reports[reports["kind"] == HEARTBEAT_KIND]
        beats["kind"] = GUNSHOT_KIND
        self._by_beats.observe(beats)
