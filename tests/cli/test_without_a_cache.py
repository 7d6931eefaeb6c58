"""The service's user may have no home, and cannot write to the installation."""

import subprocess
import sys

NO_FOLDER_IS_WRITABLE = """
import pathlib
from soundfix.compiler import cache

cache.cache_folders = lambda: [pathlib.Path("/dev/null/cache")]
from soundfix.cli.main import main
main()
"""


def test_a_command_runs_where_compiled_code_cannot_be_kept(tmp_path):
    command = [sys.executable, "-c", NO_FOLDER_IS_WRITABLE, "simulate", "grove", "--duration", "5"]
    command += ["--out", str(tmp_path / "world")]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
