"""The `soundfix` command as a process."""

import subprocess
import sys

from tests.support.cluster.sites import ENVIRONMENT

SOUNDFIX = [sys.executable, "-m", "soundfix"]


def run(*arguments):
    done = subprocess.run([*SOUNDFIX, *map(str, arguments)], env=ENVIRONMENT, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout
