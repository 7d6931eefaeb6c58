import numpy as np
import pytest

from soundfix.calibrate.link import link_arrays
from soundfix.calibrate.mapping import initializer, reassociate
from soundfix.calibrate.repair import amend
from soundfix.simulator.truth import make_world
from tests.support.calibrate.driving import Drive, after, calibrated, central, errors_m, grove


def grown_from_the_middle(world, reports, monkeypatch, end_s):
    """The linker is shown only twelve arrays, so resection must place the rest."""
    seed = central(world, 12)

    def link_seed(reports, *given, **named):
        return link_arrays(reports[np.isin(reports["array"], seed)], *given, **named)

    monkeypatch.setattr(initializer, "link_arrays", link_seed)
    return Drive(world, reports).until(end_s).last


def no_receipt(reports):
    reports["received_s"] = reports["array_time_s"]
    reports = np.sort(reports, order="received_s")
    reports["id"] = np.arange(len(reports))
    return reports


def odd_ones_out(reports):
    """A tenth of the arrays lie on their tops, and a tenth are behind a slow relay."""
    reports["doa"][reports["array"] % 10 == 0] *= [1, -1, -1]
    reports["received_s"][reports["array"] % 10 == 1] += 0.8
    reports = np.sort(reports, order="received_s")
    reports["id"] = np.arange(len(reports))
    return reports


@pytest.mark.parametrize("spoil", [lambda reports: reports, no_receipt, odd_ones_out])
def test_a_whole_site_grows_from_a_dozen_arrays(spoil, monkeypatch):
    last = grown_from_the_middle(grove(), spoil(grove().reports.copy()), monkeypatch, 240)
    assert len(calibrated(last)) >= 57
    assert np.abs(errors_m(grove(), last)).max() < 20


def test_a_slow_site_has_a_map_before_most_arrays_can_be_linked():
    reports_by_array, sizes = [], []
    for seed in range(1, 5):
        world = make_world("quiet", seed, duration_s=400.0, silence_s=0.0)
        reports_by_array += np.bincount(world.reports["array"]).tolist()
        drive = Drive(world).until(400)
        assert np.abs(errors_m(world, drive.last)).max() < 50
        sizes.append(len(calibrated(drive.last)))
        assert len(calibrated(drive.until(440).last)) >= 20  # with no further sound
    assert np.median(reports_by_array) < 30
    # A map grows by leaps, so any one of them may be just short of its next.
    assert np.median(sizes) >= 20


def test_a_slow_site_grows_from_one_frame_rather_than_wait_for_seams():
    world = make_world("quiet", 4, duration_s=1500.0, silence_s=0.0)
    last = Drive(world).until(650).last
    assert len(last.frames) == 1 and len(calibrated(last)) >= 54
    assert np.abs(errors_m(world, last)).max() < 50


def test_a_lone_newcomer_to_a_young_map_does_not_wait_for_a_routine_solve(monkeypatch):
    monkeypatch.setattr(amend, "admit", lambda *_: None)  # so that only a solve can publish it
    world, (late,) = grove(), central(grove(), 1)
    reports = world.reports[(world.reports["array"] != late) | after(world, world.reports, [late], 110)]
    drive = Drive(world, reports).until(200)
    assert drive.first_time_s(lambda found: late in calibrated(found), 110) < 160


def test_newcomers_that_are_many_but_a_small_share_of_the_site_do_not_wait_for_a_routine_solve(monkeypatch):
    monkeypatch.setattr(amend, "admit", lambda *_: None)
    # As on a vast site: it is never young or cheap to solve, and no share of it is reached.
    for name in ("_NEWCOMER_SHARE", "_WEAK_SHARE", "_WAITING_SHARE"):
        monkeypatch.setattr(reassociate, name, 1.0)
    for name in ("_YOUNG_REPORTS", "_CHEAP_FRAME_ARRAYS", "_MANY_WAITING"):
        monkeypatch.setattr(reassociate, name, 0)
    world, (late,) = grove(), central(grove(), 1)
    reports = world.reports[(world.reports["array"] != late) | after(world, world.reports, [late], 110)]
    drive = Drive(world, reports).until(200)
    assert drive.first_time_s(lambda found: late in calibrated(found), 110) < 160
