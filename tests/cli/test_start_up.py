"""A command that only calls a running site loads none of the service's slow libraries."""

import subprocess
import sys

CALLERS = "status arrays device_faults watch ties known_sounds export summary evidence token withdraw"


def test_commands_that_call_a_site_load_no_compiler_or_solver():
    imports = "; ".join(f"import soundfix.cli.{name}" for name in CALLERS.split())
    code = f"import sys, soundfix.cli.main; {imports}; print(*sys.modules)"
    loaded = set(subprocess.check_output([sys.executable, "-c", code], text=True).split())
    assert "aiohttp" in loaded
    assert not loaded & {"numba", "scipy", "grpc", "matplotlib", "apprise"}
