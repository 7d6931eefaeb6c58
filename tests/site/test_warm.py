"""A kernel that is first compiled while leading stalls the feed for seconds."""

import subprocess
import sys

CHECK = """
from numba.core.dispatcher import Dispatcher
from soundfix.locate import batch, stream
from soundfix.locate.runs import again
from soundfix.site.warm import warm_up
warm_up()
names = vars(batch) | vars(stream) | vars(again)
kernels = [each for each in names.values() if isinstance(each, Dispatcher)]
assert kernels and all(kernel.signatures for kernel in kernels)
"""


def test_warming_up_runs_every_kernel_of_locating():
    subprocess.run([sys.executable, "-W", "error", "-c", CHECK], check=True)
