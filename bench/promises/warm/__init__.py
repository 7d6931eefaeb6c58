"""Makes the standbys of a small site warm, as those of a large one are."""

import os
from pathlib import Path


def make_standbys_warm() -> None:
    """It acts on the nodes that are started afterwards."""
    paths = [str(Path(__file__).parent), os.environ.get("PYTHONPATH")]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))


def report_warm_takeovers(site_folder: Path) -> bool:
    """Print how many there were, and return whether there was one."""
    count = sum(log.read_bytes().count(b"a warm standby takes over") for log in site_folder.glob("*.log"))
    print(f"{'ok' if count else 'MISSED':>14}  takeovers by a warm standby: {count} (at least 1)", flush=True)
    return count > 0
