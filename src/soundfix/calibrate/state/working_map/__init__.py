"""The calibrator's working map: a calibration that can be changed, and what it has not published yet.

Only this package assigns to a working map. Each change of state is a method, and the `restate_` methods take
new estimates but refuse any field that holds a state. The tracker's compiled filters are the exception: they
update the estimates of clocks and air, and the arrays' running tests, in place.

The class is built up in layers, each in a file: `view`, `arrays`, `clocks`, `placements` and `frames`.

Invariants:
- Coordinates are untied. Ties give axes only on the way out, and a solve takes only shape from them.
- `shared_covariance_m2` is zero here, since an error that neighbours share does not show in residuals.
- Placement and clock rows have rising `id`s, which outlive their row numbers.
- Rows of `frame_states` and `regions` are never removed, though they may be left with no placements.
- A placement that its array has left is ended and kept, and the next one begins no sooner. Only one that was
  never right is dropped. So a frame may hold ended placements alone: it is still published, for its sounds.
- An array's present clock, if it has one, belongs to its present placement and its newest boot.
"""

from soundfix.calibrate.state.working_map.frames import WorkingMap
from soundfix.calibrate.state.working_map.tables import (
    CLOCK_MEMORY_S,
    NUM_SYMPTOMS,
    PLACED,
    SHARED_DRIFT_SIGMA,
    TRACKED,
    WANDER,
    WATCHED,
    WEATHER,
    FrameState,
    array_time_s,
    grown,
    site_time_s,
)
from soundfix.calibrate.state.working_map.view import ClockState, PlacementState

__all__ = [
    "CLOCK_MEMORY_S", "NUM_SYMPTOMS", "PLACED", "SHARED_DRIFT_SIGMA", "TRACKED", "WANDER", "WATCHED",
    "WEATHER", "ClockState", "FrameState", "PlacementState", "WorkingMap", "array_time_s", "grown",
    "site_time_s",
]  # fmt: skip
