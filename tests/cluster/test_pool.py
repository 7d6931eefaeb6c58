import operator
import os
import signal

import pytest

from soundfix.calibrate.workers import InProcess
from soundfix.cluster.roles.pool import ProcessPool, WorkerLostError


@pytest.fixture
def pool():
    pool = ProcessPool(2)
    yield pool
    pool.close()


def test_both_kinds_keep_state_and_answer_in_order(pool):
    for workers in (InProcess(), pool):
        workers.host([[n] for n in range(5)])
        workers.call(list.append, [(10 * n,) for n in range(5)])
        assert workers.call(sum, [()] * 5) == [0, 11, 22, 33, 44]


def test_an_error_reaches_the_caller_and_leaves_the_pool_in_step(pool):
    pool.host([1, 2, 3])
    with pytest.raises(ZeroDivisionError):
        pool.call(operator.truediv, [(0,), (1,), (1,)])
    assert pool.call(operator.neg, [()] * 3) == [-1, -2, -3]


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_dead_or_stuck_worker_costs_one_call(pool, fault, monkeypatch):
    pool.host([1, 2])
    os.kill(pool.helpers[0].process.pid, fault)
    with monkeypatch.context() as patch, pytest.raises(WorkerLostError):
        patch.setattr(pool, "_patience_s", 0.2)
        pool.call(operator.neg, [()] * 2)
    pool.host([3, 4])
    assert pool.call(operator.neg, [()] * 2) == [-3, -4]


def test_a_paused_worker_is_not_waited_for_in_the_middle_of_a_message(pool):
    pool.host([1, 2])
    os.kill(pool.helpers[0].process.pid, signal.SIGSTOP)
    with pytest.raises(WorkerLostError):
        pool.host([bytes(2**24), 2])


def test_a_job_started_aside_leaves_the_pool_free():
    pool = ProcessPool(1)
    try:
        wait = pool.start(sum, [1, 2])
        pool.host([[3, 4]])
        assert pool.call(sum, [()]) == [7]
        assert wait() == 3
    finally:
        pool.close()
