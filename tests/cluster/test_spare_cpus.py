"""Background work gives up processors while the cores wait for one, and gets them back."""

import os
import time
from types import SimpleNamespace

import pytest

from soundfix.cluster.helpers import Stream
from soundfix.cluster.roles import spare_cpus
from soundfix.cluster.roles.spare_cpus import Allowance, SpareCpus, harmful_wait_s, keep_to_spare_cpus


def allowed(allowance, ran, waited, num_looks):
    found = []
    for _ in range(num_looks):
        allowance.look(1.0, ran, waited)
        found.append(allowance.num_cpus)
    return found


def test_it_gives_up_one_processor_after_another_and_then_pauses():
    allowance = Allowance(4)
    assert allowed(allowance, 0.54, 0.216, 5) == [3, 2, 1, 1, 1]
    assert allowed(allowance, 0.54, 0.54, 2) == [0, 0]
    assert allowed(allowance, 0.54, 0.072, 2) == [1, 1]
    assert allowed(allowance, 0.54, 0.036, 45)[13::15] == [1, 2, 3] and allowance.num_cpus == 4


def test_beside_busy_cores_it_has_only_what_they_leave_and_never_tries_more():
    assert set(allowed(Allowance(4), 1.5, 0.0, 50)) == {1}
    assert set(allowed(Allowance(8), 1.5, 0.0, 50)) == {4}


def test_it_pauses_while_the_node_itself_is_behind():
    allowance = Allowance(4)
    for _ in range(4):
        allowance.look(1.0, 1.5, 0.0, is_node_late=True)
    assert allowance.num_cpus == 0


def test_districts_that_lack_their_first_maps_keep_half_of_the_processors_unless_the_cores_starve():
    allowance, found = Allowance(4), []
    for waited in (1.0, 1.0, 1.0, 1.0, 2.0, 2.0, 1.0):
        allowance.look(1.0, 1.5, waited, mapping_share=0.5)
        found.append(allowance.num_cpus)
    assert found == [3, 2, 2, 2, 1, 0, 2]


def test_the_waits_of_light_cores_take_nothing_from_a_cold_start():
    assert set(allowed(Allowance(4), 0.2, 1.0, 10)) == {4}


def test_a_large_machine_that_other_programs_fill_keeps_most_of_its_processors():
    assert min(allowed(Allowance(32), 2.0, 4.0, 50)) == 28


def affinities():
    keep_to_spare_cpus()
    last = None
    while True:
        if (cpus := os.sched_getaffinity(0)) != last:
            yield (last := cpus)
        time.sleep(0.02)


def test_a_child_process_follows_its_node(monkeypatch):
    monkeypatch.setenv(spare_cpus._VARIABLE, "")
    node, cpus = SpareCpus(), os.sched_getaffinity(0)
    stream = Stream(4, affinities)
    try:
        assert next(stream) == cpus
        for left, wanted in ((spare_cpus._PAUSE, {max(cpus)}), (0, cpus)) if len(cpus) > 1 else ():
            os.pwrite(node._file, bytes([left]), 0)
            assert next(stream) == wanted
    finally:
        stream.close()


def test_cores_that_mostly_sleep_take_no_processor_from_a_cold_start():
    for each_s, num_cpus in (([(0.16, 0.1)] * 3, 4), ([(0.5, 0.3)], 1)):
        allowance = Allowance(4)
        for _ in range(10):
            allowance.look(1.0, sum(ran_s for ran_s, _ in each_s), harmful_wait_s(1.0, each_s))
        assert allowance.num_cpus == num_cpus


@pytest.mark.parametrize("began_s", [0.01, 0.2, 0.4])
def test_paused_processes_all_run_in_the_same_moments(monkeypatch, tmp_path, began_s):
    now_s, woken_s = [began_s], []

    def pause(span_us):
        now_s[0] += span_us / 1e6
        woken_s.append(now_s[0])

    def sleep(span_s):
        now_s[0] += span_s + 1e-4
        if now_s[0] > 1.5:
            raise OSError

    (path := tmp_path / "told").write_bytes(bytes([spare_cpus._PAUSE]))
    monkeypatch.setattr(spare_cpus, "time", SimpleNamespace(monotonic=lambda: now_s[0], sleep=sleep))
    monkeypatch.setattr(spare_cpus, "ctypes", SimpleNamespace(PyDLL=lambda _: SimpleNamespace(usleep=pause)))
    monkeypatch.setattr(os, "sched_setaffinity", lambda *_: None)
    spare_cpus._follow(str(path), [0])
    assert woken_s == pytest.approx([0.425, 0.925, 1.425], abs=1e-3)
