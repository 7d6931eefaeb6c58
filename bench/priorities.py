"""How long a node's event loop waits for a processor, on a machine that calibration fills.

    python -m bench.priorities

Stand-ins spin on four cores. At each entry of the log the node works for 12 ms, and four cores for 10 ms.
Six calibrators never rest. Each row gives those other processes a different priority.
"""

import multiprocessing
import os
import time

import numpy as np

ENTRY_S, NODE_S, CORE_S, DURATION_S = 0.025, 0.012, 0.010, 8.0


def spin(work_s):
    until_s = time.thread_time() + work_s
    while time.thread_time() < until_s:
        pass


def follow_entries(work_s):
    """Yield how much longer than its work each entry took."""
    while True:
        due_s = time.monotonic() + (wait_s := -time.monotonic() % ENTRY_S)
        time.sleep(wait_s)
        spin(work_s)
        yield time.monotonic() - due_s - work_s


def run_core(niceness):
    os.nice(niceness)
    draw = np.random.default_rng()
    while True:
        time.sleep(draw.exponential(ENTRY_S - CORE_S))
        spin(draw.exponential(CORE_S))


def run_calibrator(policy):
    os.nice(15)
    os.sched_setscheduler(0, policy, os.sched_param(0))
    spin(np.inf)


def measure(niceness, policy):
    others = [multiprocessing.Process(target=run_core, args=[niceness]) for _ in range(4)]
    others += [multiprocessing.Process(target=run_calibrator, args=[policy]) for _ in range(6)]
    for process in others:
        process.start()
    waits_s = np.fromiter(follow_entries(NODE_S), float, round(DURATION_S / ENTRY_S))
    for process in others:
        process.kill()
    return 1e3 * np.percentile(waits_s, [50, 90, 99])


if __name__ == "__main__":
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
    print("| Calibrators | Cores' niceness | The node's wait p50, ms | p90 | p99 |")
    for name, policy in [("nice 15", os.SCHED_OTHER), ("idle", os.SCHED_IDLE)] * 2:
        for niceness in (0, 4):
            print("| {} | {} | {:.1f} | {:.1f} | {:.1f} |".format(name, niceness, *measure(niceness, policy)))
