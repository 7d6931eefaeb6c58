"""Reports that mask nothing deafen no region."""

import numpy as np
import pytest

from soundfix.locate.proposal import Proposal
from soundfix.model.location import RegionState
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.health.deafness import Deafness


@pytest.fixture(scope="module")
def downpour():
    """Twenty seconds in which each array makes about 0.7 reports a second that no sound explains."""
    world = make_world("rain", 21, num_arrays=80)
    calibration, from_s = true_calibration(world), world.header.spells[0].since + 20
    calibration.placements["clutter_hz"] = 0.1
    reports = world.reports[np.abs(world.reports["received_s"] - from_s - 10) < 10]
    return calibration, reports[:: len(reports) // (20 * 56)]


def is_ever_deafened(calibration, reports, listed_in=None):
    epoch, deafness, reasons = Epoch(1, calibration), Deafness(()), set()
    healthy = RegionState(region=epoch.region_names[0], state="healthy", reachable=1, arrays=80, published=0)
    seconds = np.floor(reports["received_s"])
    for second in np.unique(seconds):
        new = reports[seconds == second]
        deafness.hear(new)
        if listed_in is not None:
            deafness.witness([Proposal(1, 0.0, new["id"].tolist(), 0, 0.0, listed_in, None)])
        reasons.add(deafness.mark([healthy], second + 1, epoch)[0].reason)
    return "deafened" in reasons


def test_as_many_reports_deafen_no_region_if_they_point_at_an_aircraft(downpour):
    calibration, reports = downpour
    assert is_ever_deafened(calibration, reports)
    placements = calibration.placements[calibration.arrays["placement"][reports["array"]]]
    toward_m = (
        calibration.placements["position_m"].mean(axis=0) + np.array([900, 0, 300]) - placements["position_m"]
    )
    aimed = reports.copy()
    aimed["doa"] = np.vecmat(
        toward_m / np.linalg.norm(toward_m, axis=1)[:, None], placements["frame_from_array"]
    )
    assert not is_ever_deafened(calibration, aimed)


def test_nor_do_they_if_they_are_of_sounds_in_the_next_region(downpour):
    assert not is_ever_deafened(*downpour, listed_in=1)


def test_a_site_that_has_learned_a_downpour_as_its_usual_clutter_is_deafened_all_the_same():
    world = make_world("rain", 21, num_arrays=80)
    calibration, from_s = true_calibration(world), world.header.spells[0].since + 20
    reports = world.reports[np.abs(world.reports["received_s"] - from_s - 10) < 10]
    calibration.placements["clutter_hz"] = len(reports) / (20 * 80)
    assert is_ever_deafened(calibration, reports)
