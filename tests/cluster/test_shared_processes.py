"""How a node's districts are shared among its processes."""

import asyncio
import contextlib

import pytest

from soundfix.calibrate.options import CalibratorOptions
from soundfix.cluster.roles.calibration.shared_processes import SharedProcesses
from soundfix.cluster.roles.messages import Prepare


@pytest.mark.parametrize(
    ("num_districts", "shares"), [(3, [1] * 3), (8, [2] * 4), (12, [2] * 6), (43, [5] * 5 + [6] * 3)]
)
def test_four_cores_get_a_process_for_two_districts_but_no_more_than_eight(num_districts, shares):
    async def run():
        shared = SharedProcesses(None, Prepare("", CalibratorOptions(), 4))
        async with contextlib.AsyncExitStack() as threads:
            for _ in range(num_districts):
                await threads.enter_async_context(shared.thread(is_district=True))
            return sorted(each.num_districts for each in shared._processes)

    assert asyncio.run(run()) == shares
