"""A kernel that is first compiled while leading stalls the feed for seconds."""

import subprocess
import sys

CHECK = """
import sys
from numba.core.dispatcher import Dispatcher
from soundfix.site.warm import warm_up
warm_up()
modules = [module for name, module in sys.modules.items() if name.startswith("soundfix.locate.")]
kernels = [each for module in modules for each in vars(module).values() if isinstance(each, Dispatcher)]
assert kernels and not (cold := [kernel for kernel in kernels if not kernel.signatures]), cold
"""


def test_warming_up_runs_every_kernel_of_locating():
    subprocess.run([sys.executable, "-W", "error", "-c", CHECK], check=True)
