"""The service's user may have no home, and cannot write to the installation."""

import subprocess
import sys

NO_FOLDER_IS_WRITABLE = """
from numba.core import caching

def refuse(self):
    raise PermissionError

caching._CacheLocator.ensure_cache_path = refuse
from soundfix.cli.main import main
main()
"""


def test_a_command_runs_where_compiled_code_cannot_be_kept():
    command = [sys.executable, "-c", NO_FOLDER_IS_WRITABLE, "restore", "--help"]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
