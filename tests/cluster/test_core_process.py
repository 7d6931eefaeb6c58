"""What a core's process takes from its node for one step."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from soundfix.cluster.roles import core_process
from soundfix.cluster.roles.core_process import CoreHost
from soundfix.cluster.roles.messages import Heard, Planned, Status

NOW_S = 1000.0


def heard(age_s):
    return Heard(b"", 0, NOW_S - age_s, [], [])


def receive(reads, *, is_busy=False):
    host = SimpleNamespace(wait_s=0.0, leading=True, is_steadily_busy=is_busy, _now_s=lambda: NOW_S)
    host.are_stale = lambda messages: CoreHost.are_stale(host, messages)
    return core_process._receive(Mock(receive=Mock(side_effect=[*map(list, reads), []])), host)


def test_a_core_that_is_far_behind_reads_on_to_the_plan_that_relieves_it():
    reads = [heard(20)], [heard(10), Planned(0, 2, None)], [heard(0.1)], [heard(0.0)]
    assert receive(reads) == [message for read in reads[:3] for message in read]


def test_one_that_is_on_time_reads_once():
    assert receive([[heard(0.5)], [heard(0.4)]]) == [heard(0.5)]


@pytest.mark.parametrize("is_busy", [False, True])
def test_a_busy_holder_takes_no_step_for_a_status_alone(is_busy):
    status = Status(0.0, 0, 0)
    assert receive([[status], [heard(0.1)]], is_busy=is_busy) == [status, *[heard(0.1)] * is_busy]
