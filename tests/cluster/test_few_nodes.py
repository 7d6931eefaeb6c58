"""The last nodes that are left claim only the districts that the placing gives them."""

import pytest

from soundfix.model.calibration import Calibration
from soundfix.store.schema.records import CALIBRATOR
from tests.support.cluster.simulation import Cluster
from tests.support.store.ledgers import START_S


@pytest.mark.parametrize("num_down", [2, 3])
def test_a_district_waits_only_while_half_of_the_nodes_are_down(monkeypatch, tmp_path, num_down):
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.start()
        cluster.run(3)  # Every node has then heard that the others can calibrate.
        service = cluster.holder("calibrating").service
        service._presence.nodes = [f"n{number + 1}" for number in range(3 + num_down)]
        service._state.set_seats(CALIBRATOR, [1, 2, 3])
        own, other = [service.name], "n2" if service.name == "n1" else "n1"
        service._state.placing = {CALIBRATOR: own, "district/1": own, "district/2": [other, *own]}
        able = [service._calibrator.able(f"district/{number}") for number in (1, 2, 3)]
        assert able == [True, num_down < 3, num_down < 3]
        assert ("for want of memory" in str(service.faults())) == (num_down == 3)
