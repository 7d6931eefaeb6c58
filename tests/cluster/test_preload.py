"""A node's fork server loads the kernels once for all its children."""

import os
import subprocess
import sys

from soundfix.cluster.compiling import compile_locator
from soundfix.cluster.forking import Forked, fork_server
from soundfix.cluster.roles import core_process
from soundfix.compiler.cache import DigestCache
from soundfix.districts.cutting.warm import warm_up_planner
from soundfix.site.warm import warm_up


def count_loads(_):
    """Print how many kernels it has to load for the work of a core and of the planner."""
    loads, load = [], DigestCache.load_overload
    DigestCache.load_overload = lambda *given: loads.append(1) or load(*given)
    warm_up()
    warm_up_planner()
    print(len(loads))


def fork_one():
    fork_server.start("soundfix.cluster.preload")
    sys.modules["__main__"] = core_process  # It is so for a backfill.
    Forked("soundfix test", count_loads, can_wait=True).wait()


def test_a_child_begins_with_its_kernels_loaded_and_warns_of_nothing():
    compile_locator(print)
    warm_up_planner()
    command = [sys.executable, "-c", f"from {__name__} import fork_one; fork_one()"]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    assert subprocess.check_output(command, env=environment, stderr=subprocess.STDOUT) == b"0\n"
