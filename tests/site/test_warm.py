"""A kernel that is first compiled while leading stalls the feed for seconds."""

import subprocess
import sys

CHECK = """
import sys
from numba.core.dispatcher import Dispatcher
import soundfix.site.site
from soundfix.site.warm import warm_up
warm_up()
packages = "soundfix.locate.", "soundfix.site."
modules = [module for name, module in sys.modules.items() if name.startswith(packages)]
kernels = [each for module in modules for each in vars(module).values() if isinstance(each, Dispatcher)]
cold = {kernel.__name__ for kernel in kernels if not kernel.signatures}
# Only other kernels call these two.
assert kernels and cold <= {"ranges_to_m", "_errors_s"}, cold
"""


def test_warming_up_runs_every_kernel_of_a_core():
    subprocess.run([sys.executable, "-W", "error", "-c", CHECK], check=True)
