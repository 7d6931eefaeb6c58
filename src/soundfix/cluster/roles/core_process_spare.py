"""Starts a core's process beside others that already work, and loads its code at a low priority.

Loading takes seconds of CPU time, often just as those cores must catch up after a loss. Only a privileged
process may raise its priority again, but Linux keeps one for each thread. So a thread of its own does the
loading, and this module imports nothing of the product before that.
"""

import importlib
import os
from concurrent.futures import ThreadPoolExecutor
from types import ModuleType

_NICENESS = 10  # That is after the cores, and before districts and backfills.


def _load() -> ModuleType:
    os.nice(_NICENESS)
    module = importlib.import_module(f"{__package__}.core_process")
    module.warm_up()
    return module


if __name__ == "__main__":
    with ThreadPoolExecutor(1) as thread:
        core_process = thread.submit(_load).result()
    core_process.main()
