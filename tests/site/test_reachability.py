import numpy as np
import pytest

from soundfix.cluster.roles.history import ArchiveHistory
from soundfix.model.calibration import Calibration
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from soundfix.site.epoch import Epoch
from soundfix.site.reachability import Reachability
from tests.site.stage import Stage, heartbeats, shots
from tests.store.ledgers import Store


@pytest.mark.parametrize("first_gap_s", [0.0, 1.0])
def test_a_burst_of_heartbeats_at_boot_is_outgrown(first_gap_s):
    reachability, epoch = Reachability(), Epoch(0, Calibration())
    for beat_s in [0.0, first_gap_s, *(3600.0 * np.arange(1, 30))]:
        beat = np.zeros(1, REPORT)
        beat["kind"], beat["array_time_s"], beat["received_s"] = HEARTBEAT_KIND, beat_s, beat_s
        reachability.hear(beat)
        reachability.judge(beat_s, 1, epoch)
    assert reachability.judge(beat_s + 3600, 1, epoch)[0]
    assert not reachability.judge(beat_s + 4 * 3600, 1, epoch)[0]


def test_a_heartbeat_from_before_the_clock_was_set_does_not_hide_an_outage():
    beats = heartbeats(np.arange(1, 30, 2.0))
    beats["array_time_s"][:49] = 5.0
    stage = Stage(beats)
    stage.until(45)
    assert [state for _, state in stage.states] == ["healthy", "degraded"]


@pytest.mark.parametrize("restart_s", [30, 45])
def test_an_outage_is_marked_whenever_the_core_restarts(restart_s):
    stage = Stage(heartbeats(np.arange(1, 30, 6.0)))
    stage.until(restart_s)
    stage.restart()
    stage.until(restart_s + 30)
    assert [state for _, state in stage.states] == ["healthy", "degraded"]


def test_the_time_for_which_the_service_was_down_is_no_outage():
    after = [heartbeats(np.arange(603 + array / 10, 650, 6.0), [array]) for array in range(49)]
    stage = Stage(heartbeats(np.arange(1, 30, 6.0)), *after)
    stage.until(29)
    stage.leap(600)
    stage.restart()
    stage.until(645)
    assert [state for _, state in stage.states] == ["healthy"]


def test_reports_that_are_hidden_from_the_locator_do_not_pass_for_heartbeats(tmp_path):
    store = Store(tmp_path / "archive.sqlite")
    hidden = ArchiveHistory(store.path, store.archive, 0, masked_id=1000).mask(shots(1, 2, 3, 4, count=49))
    store.close()
    stage = Stage(hidden)
    stage.until(60)
    assert not stage.feed and [state for _, state in stage.states] == ["healthy"]
