"""What a node's fork server loads, so that none of its children has to."""

import importlib
from collections.abc import Iterator

from soundfix.cluster.compiling import lacking
from soundfix.compiler.cache import load_cached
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


def load() -> Iterator[None]:
    """Import the children's modules and load the cores' kernels. Return the steps that load all others.

    Those take 50 MB and a second. Only a large site, with its many processes of districts, gains by them.
    """
    for module in _MODULES:
        importlib.import_module(f"{__package__}.{module}")
    if lacking():
        return iter(())
    warm_up()
    return load_cached()
