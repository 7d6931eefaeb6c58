"""A calibrator that crashes even without its old reports is told to start again from the ties."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, MagicMock, Mock

import numpy as np
import pytest

from soundfix.calibrate.options import CalibratorOptions
from soundfix.cluster.roles.calibration.supervisor import HostNode, Supervisor
from soundfix.cluster.roles.messages import Calibrated, Prepare
from soundfix.cluster.roles.worker import WorkerEnded


class Over(Exception):
    pass


def prepares_of(*answers):
    """Return what each child is told, if the children give these answers in turn."""
    worker, replica, census = (
        Mock(receive=AsyncMock(side_effect=[*answers, Over])),
        Mock(),
        Mock(withdrawals=[]),
    )
    replica.archiver, replica.ledger.state.districts.plan = AsyncMock(), 0
    census.absent.return_value = np.zeros(0, bool)
    node = HostNode(replica, Mock(), census, MagicMock(), Prepare("", CalibratorOptions(), 1))
    supervisor = Supervisor(node, "calibrator", may_yield=False)
    with pytest.raises(Over):
        asyncio.run(supervisor.run_rounds(lambda: contextlib.nullcontext(worker), AsyncMock()))
    sent = (call.args[0] for call in worker.send.call_args_list)
    return [(each.reread, each.afresh) for each in sent if isinstance(each, Prepare)]


def test_the_reports_are_suspected_first_and_the_map_is_forgotten_only_once():
    crash, worked = WorkerEnded("it crashed", True), Calibrated(None, False, 5.0, crowded=True)
    assert prepares_of(*[crash] * 4, worked) == [
        *[(True, False)] * 2,
        *[(False, False)] * 2,
        (True, True),
        (False, False),
    ]


def test_a_calibrator_that_keeps_being_killed_forgets_nothing():
    assert prepares_of(*[WorkerEnded("it was killed", False)] * 6) == [(True, False)] * 7
