"""Which election timeout follows from the links and the disks."""

from pathlib import Path
from unittest.mock import Mock

import pytest

from soundfix.cluster.files.keys import certify, identity_of
from soundfix.cluster.files.settings import LogSettings, NodeSettings
from soundfix.cluster.quorum.links import Links, _time_round_trip

NEAR = {"n2": 0.001, "n3": 0.001}


@pytest.fixture
def links(tmp_path):
    certify(tmp_path / "keys", [NodeSettings(name="n1", dir=Path("n1"))])
    return Links(identity_of(tmp_path / "keys", "n1"), LogSettings())


@pytest.mark.parametrize(
    ("round_trips_s", "own_sync_s", "syncs_s", "timeout_s"),
    [
        pytest.param(NEAR, 0.002, None, 0.2, id="all quick"),
        pytest.param({"n2": 0.001, "n3": 0.6}, 0.002, None, 0.2, id="one far"),
        pytest.param({"n2": 0.6, "n3": 0.6}, 0.002, None, 2.4, id="all far"),
        pytest.param(NEAR, 0.001, {"n2": 0.001, "n3": 0.3}, 0.2, id="one slow disk"),
        pytest.param(NEAR, 0.001, {"n3": 0.3}, 1.2, id="one slow disk, and the other node down"),
        pytest.param(NEAR, 0.3, {"n2": 0.3, "n3": 0.3}, 0.2, id="all disks slow"),
        pytest.param({}, 0.001, {}, 0.2, id="cut off"),
    ],
)
def test_the_timeout_suits_the_quickest_majority_that_answers(
    links, round_trips_s, own_sync_s, syncs_s, timeout_s
):
    links._round_trips_s, links.own_sync_s, links.syncs_s = round_trips_s, own_sync_s, syncs_s
    links.reckon(NEAR)
    assert links.election_timeout_s == pytest.approx(timeout_s)


@pytest.mark.parametrize("delay_s", [0.14, 0.6, 30.0])
def test_a_delay_that_wavers_restarts_no_member(links, delay_s):
    links.delay_s = delay_s
    timeout_s = links.election_timeout_s
    for links.delay_s in (0.6 * delay_s, 2 * delay_s):
        assert not links.is_too_short(timeout_s) and not links.is_too_long(timeout_s)


@pytest.mark.parametrize(
    ("took_s", "found_s"),
    [([0.3, 0.6, 0.6, 0.6], 0.6), ([0.03, 0.3, 0.6, 0.6, 0.6], 0.6), ([0.03, 0.5, 0.4, 0.01], 0.01)],
)
def test_a_probe_that_the_onset_of_a_delay_overtook_does_not_count(monkeypatch, took_s, found_s):
    readings_s = (reading_s for each_s in took_s for reading_s in (0.0, each_s))
    monkeypatch.setattr("soundfix.cluster.quorum.links.time", Mock(monotonic=readings_s.__next__))
    assert _time_round_trip(Mock()) == found_s
