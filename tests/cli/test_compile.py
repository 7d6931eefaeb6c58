"""A kernel that `soundfix compile` misses is compiled by every district's process, at the lowest priority."""

import subprocess
import sys

SCRIPT = """
from soundfix.calibrate.estimator import beam
from soundfix.calibrate.link import headings
from soundfix.calibrate.tracking import plain_search
from soundfix.cli.compile import WARM_UPS

for warm_up in WARM_UPS:
    warm_up()
assert beam._search.signatures and headings._bearing_odds.signatures and plain_search.find_sounds.signatures
"""


def test_it_reaches_the_kernels_of_quiet_sites_of_fixes_and_of_resting_maps():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True)
