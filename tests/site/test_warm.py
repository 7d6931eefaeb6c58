"""A kernel that is first compiled while leading stalls the feed for seconds."""

import subprocess
import sys

CHECK = """
from numba.core.dispatcher import Dispatcher
from soundfix.locate import batch, stream
from soundfix.site.warm import warm_up
warm_up()
kernels = [each for each in (vars(batch) | vars(stream)).values() if isinstance(each, Dispatcher)]
assert kernels and all(kernel.signatures for kernel in kernels)
"""


def test_warming_up_runs_every_kernel_of_locating():
    subprocess.run([sys.executable, "-W", "error", "-c", CHECK], check=True)
