"""What a node's fork server loads, so that none of its children has to."""

import importlib

from soundfix.cluster.compiling import lacking
from soundfix.site.warm import warm_up

_MODULES = (
    "roles.core_process",
    "roles.calibrator_process",
    "roles.calibration.districts_process",
    "roles.calibration.planner_process",
    "roles.calibration.stitcher_process",
    "serving.archive_work",
    "front.front_process",
)


def load() -> None:
    """Import the children's modules, and load the kernels that the cores run."""
    for module in _MODULES:
        importlib.import_module(f"{__package__}.{module}")
    if not lacking():
        warm_up()
