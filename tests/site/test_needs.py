"""The calibration says what it is waiting for, and where a test sound would help."""

import json
import math
from dataclasses import replace

import numpy as np
import pytest
from click.testing import CliRunner

from soundfix.cli.main import main
from soundfix.districts.overview import Overview
from soundfix.model import earth
from soundfix.model.calibration import NO_ROW, UNKNOWN_HEADING_RAD, Calibration, Frame
from soundfix.model.known_sound import KnownSound
from soundfix.model.report import Names, Roster
from soundfix.model.tie import Tie, newest_by_array
from soundfix.site.health.needs import find_needs
from soundfix.web.needs import is_news
from tests.cluster.conftest import site  # noqa: F401
from tests.support.cluster.sites import eventually
from tests.support.site.stage import grove

ORIGIN = (54.3, -2.4)
PROJECT = earth.projection(ORIGIN)
XY_M = grove().placements["position_m"][:, :2]
CORNER = (XY_M > 200).all(axis=1)
TIES = [Tie(f"a{n}", *PROJECT(*xy_m, inverse=True)[::-1], 5.0) for n, xy_m in enumerate(XY_M)]


def tied():
    return replace(grove(), frames=(Frame("f1", origin_lat_lon=ORIGIN),))


def needs_of(calibration, ties=(), made=(), count=49, present=None):
    roster = Roster(Names(f"a{n}" for n in range(count)))
    present = np.ones(count, bool) if present is None else present
    return find_needs(Overview.of(1, calibration), roster, present, newest_by_array(ties), made)


def lacks(needs):
    return {need.lacks: need.arrays for need in needs.waiting_for}


def from_corner_m(spot):
    xy_m = (spot.x, spot.y) if spot.frame else PROJECT(spot.lon, spot.lat)
    return math.dist(xy_m, XY_M[CORNER].mean(axis=0))


def test_a_whole_tied_map_lacks_nothing():
    needs = needs_of(tied())
    assert (needs.waiting_for, needs.test_sounds, needs.summary) == ([], [], [])


def test_a_new_site_waits_for_reports_and_then_for_a_map():
    assert lacks(needs_of(Calibration(), count=0)) == {"reports": 0}
    needs = needs_of(Calibration())
    assert (lacks(needs), needs.test_sounds) == ({"map": 49}, [])


@pytest.mark.parametrize("is_tied", [True, False])
def test_a_test_sound_is_wanted_among_the_arrays_that_lack_headings(is_tied):
    calibration = tied() if is_tied else grove()
    calibration.placements["heading_sigma_rad"][CORNER] = UNKNOWN_HEADING_RAD
    needs = needs_of(calibration)
    assert lacks(needs) == {"headings": CORNER.sum()} | ({} if is_tied else {"ties": 49})
    best, second, _ = needs.test_sounds
    assert from_corner_m(best) < 300
    assert best.helps == pytest.approx(CORNER.sum(), abs=2)
    assert (best.lat is None) == (best.frame is not None) != is_tied
    assert best != second
    assert best.words() in needs.summary[-1]


def test_an_array_with_no_place_is_aimed_at_by_its_tie_and_a_retired_one_is_not():
    calibration = tied()
    calibration.arrays["placement"][CORNER] = calibration.arrays["clock"][CORNER] = NO_ROW
    assert needs_of(calibration).test_sounds == []
    needs = needs_of(calibration, TIES)
    assert lacks(needs) == {"places": CORNER.sum()}
    assert from_corner_m(needs.test_sounds[0]) < 300
    assert needs_of(calibration, TIES, present=~CORNER).summary == []


def test_with_no_map_the_advice_moves_on_from_the_test_sounds_already_made():
    first = needs_of(Calibration(), TIES).test_sounds[0]
    made = [KnownSound(lat=first.lat, lon=first.lon, accuracy_m=5.0, time=0.0)] * 12
    later = needs_of(Calibration(), TIES, made).test_sounds[0]
    assert (later.lat, later.lon) != (first.lat, first.lon)


def test_the_log_gets_only_large_changes():
    def with_rough_clocks(count):
        calibration = tied()
        calibration.clocks["rough"][:count] = True
        return needs_of(calibration)

    logged = with_rough_clocks(20)
    assert lacks(logged) == {"clocks": 20}
    assert [is_news(with_rough_clocks(count), logged) for count in (20, 18, 10, 0)] == [
        False,
        False,
        True,
        True,
    ]


def test_status_tells_an_admin_and_not_a_viewer(site):  # noqa: F811
    site.up()
    (node,) = site.nodes
    site.call(node, "/v1/ties", "admin", b"array,lat,lon,accuracy_m\na0,54.3,-2.4,5\n", "PUT")
    beat = {"array": "a0", "boot": 1, "seq": 0, "kind": "heartbeat", "time": 1000.0}
    eventually(lambda: site.call(node, "/v1/reports", "device", json.dumps(beat).encode()))
    viewer = json.loads((site.folder / "cluster.json").read_text())["tokens"]["viewer"]
    command = ["status", "--dir", str(site.folder)]
    told, kept = (CliRunner().invoke(main, command + more) for more in ([], ["--token", viewer]))
    assert (told.exit_code, kept.exit_code) == (0, 0)
    assert "There is no map yet" in told.stdout
    assert "A test sound would help most at 54." in told.stdout
    assert "54." not in kept.stdout


@pytest.mark.parametrize(("waited_s", "words"), [(120, "It takes a few minutes"), (1740, "29 minutes")])
def test_a_first_map_that_is_overdue_is_not_said_to_take_a_few_minutes(waited_s, words):
    roster, present = Roster(Names(f"a{n}" for n in range(36))), np.ones(36, bool)
    needs = find_needs(Overview.of(0, Calibration()), roster, present, {}, (), np.False_, 20.0, waited_s)
    assert words in needs.summary[0]
