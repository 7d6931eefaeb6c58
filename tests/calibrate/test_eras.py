"""Ties from before and after a whole site was carried one way are never averaged."""

import numpy as np
import pytest

from soundfix.calibrate.georeference.swaps import unswapped
from soundfix.calibrate.georeference.tying import Tying
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.calibration import GAP, PLACEMENT, REGION, Calibration, Frame
from soundfix.model.earth import projection
from soundfix.model.location import Ellipse, Location
from soundfix.model.measurement import Sensing
from soundfix.model.report import Roster
from soundfix.model.tie import SWAPPED, Tie
from soundfix.site.epochs.restating import EpochPlacements, Passage
from tests.support.calibrate.driving import Drive, present
from tests.support.calibrate.plain import Plain

NUM_ARRAYS, START_S, DAY_S, EARTH = 30, 1.8e9, 86_400.0, projection((10.0, 20.0))


class Carried:
    """A site that stood for a day at each of some shifts. Its frame shows none of them."""

    def __init__(self, shifts_m, seed=1, num_turned=NUM_ARRAYS):
        self.rng, self.shifts_m, self.roster = np.random.default_rng(seed), np.array(shifts_m), Roster()
        arrays = np.array([self.roster.arrays.add(f"a{array}") for array in range(NUM_ARRAYS)])
        self.places_m = self.rng.uniform(-800, 800, (NUM_ARRAYS, 2)) @ [1, 1j]
        days = np.repeat(np.arange(1, len(shifts_m)), num_turned)
        gaps, placements = np.zeros(len(days), GAP), np.zeros(NUM_ARRAYS + len(days), PLACEMENT)
        gaps["array"], gaps["until_s"] = np.resize(arrays[:num_turned], len(days)), START_S + DAY_S * days
        gaps["from_s"] = gaps["rebooted_s"] = gaps["until_s"] - 600
        placements["array"], placements["until_s"] = np.append(arrays, gaps["array"]), np.inf
        placements["from_s"] = np.append(np.full(NUM_ARRAYS, -np.inf), gaps["until_s"])
        for array, until_s in gaps[["array", "until_s"]].tolist()[::-1]:
            placements["until_s"][(placements["array"] == array) & (placements["from_s"] < until_s)] = until_s
        placements["position_m"][:, :2] = self.places_m[placements["array"], None].view(float)
        placements["frame_from_array"], placements["sensing"] = np.eye(3), Sensing.FULL
        regions = np.zeros(1, REGION)
        regions["speed_mps"] = 343.0
        frames = (Frame("f1", scale_sigma=0.002),)
        self.working_map = WorkingMap.resume(Calibration(frames, regions, placements=placements, gaps=gaps))
        self.working_map.know_arrays(NUM_ARRAYS)
        self.working_map.gaps.heard_s[:] = np.inf
        self.tying = Tying(self.working_map, self.roster, (), 0.0)

    def ties(self, day, arrays=range(8), wrong_m=0.0, moved=False):
        places_m = self.places_m[arrays] + self.shifts_m[day] + wrong_m
        places_m += self.rng.normal(0, 4 / 1.51, (len(arrays), 2)) @ [1, 1j]
        lon, lat = EARTH(places_m.real, places_m.imag, inverse=True)
        noon_s = START_S + (day + 0.5) * DAY_S
        return [
            Tie(f"a{array}", lat[k], lon[k], 4.0, noon_s + 300 * k, moved=moved)
            for k, array in enumerate(arrays)
        ]

    def publish(self, ties, *now_s):
        self.tying.set_ties(ties)
        found = self.tying.apply(self.working_map.placements["shown"], *now_s)
        return Calibration(
            found.frames, found.regions, placements=found.placements, rejected_ties=found.rejected
        )

    def errors_m(self, found, day):
        """Return the errors of the placements of a day, and the radii of their 95% ellipses."""
        rows, noon_s = found.placements, START_S + (day + 0.5) * DAY_S
        rows = rows[(rows["from_s"] < noon_s) & (noon_s < rows["until_s"])]
        true_m = self.places_m[rows["array"]] + self.shifts_m[day]
        x_m, y_m = projection(found.frames[0].origin_lat_lon)(*EARTH(true_m.real, true_m.imag, inverse=True))
        radii_m = 2.45 * np.linalg.eigvalsh(rows["shared_covariance_m2"])[:, 1] ** 0.5
        return np.abs(rows["position_m"][:, :2] @ [1, 1j] - x_m - 1j * y_m), radii_m


@pytest.mark.parametrize("shifts_m", [[0, 15], [0, 50j], [0, -150], [0, 50, 50 + 40j], [0, 50, 0]], ids=str)
@pytest.mark.parametrize("again", [range(8), range(8, 13)], ids=["the same arrays", "others"])
def test_each_placement_follows_the_ties_of_its_own_time(shifts_m, again):
    site, days = Carried(shifts_m), range(len(shifts_m))
    found = site.publish(
        [tie for day in days for tie in site.ties(day, again if day else range(8), moved=day > 0)]
    )
    assert not found.rejected_ties and not found.frames[0].unconfirmed
    for errors_m, radii_m in (site.errors_m(found, day) for day in days):
        assert np.median(errors_m) < 5 and np.median(radii_m) < 12


def test_the_date_is_found_among_more_ties_than_are_compared():
    site = Carried([0, 50])
    found = site.publish(
        [tie for day in (0, 1) for _ in range(12) for tie in site.ties(day, range(NUM_ARRAYS))]
    )
    assert all(site.errors_m(found, day)[0].max() < 3 for day in (0, 1))


def test_a_wrong_tie_is_set_aside_in_its_own_era():
    site = Carried([0, 50])
    found = site.publish(site.ties(0) + site.ties(1, range(7)) + site.ties(1, [7], wrong_m=200j))
    assert [array for array, _ in found.rejected_ties] == [7]
    assert all(site.errors_m(found, day)[0].max() < 8 for day in (0, 1))


@pytest.mark.parametrize("num_turned", [0, NUM_ARRAYS])
@pytest.mark.parametrize(("count", "wrong_m"), [(2, 40), (3, 60), (3, 1112)])
def test_a_few_new_ties_that_share_a_blunder_do_not_outvote_the_rest(num_turned, count, wrong_m):
    site = Carried([0, 0], num_turned=num_turned)
    found = site.publish(site.ties(0) + site.ties(1, range(8, 8 + count), wrong_m))
    assert len(found.rejected_ties) == count and site.errors_m(found, 1)[0].max() < 10


@pytest.mark.parametrize("num_turned", [0, NUM_ARRAYS])
@pytest.mark.parametrize("count", [4, 8])
@pytest.mark.parametrize(
    ("shift_m", "old_wrong_m", "new_wrong_m"),
    [(40, 0, 0), (0, 40, 0), (0, 0, 40)],
    ids=["moved", "corrected", "wrong"],
)
def test_until_the_operator_says_why_new_ties_differ_the_ellipses_hold_whatever_the_cause(
    num_turned, count, shift_m, old_wrong_m, new_wrong_m
):
    site = Carried([0, shift_m], num_turned=num_turned)
    found = site.publish(site.ties(0, wrong_m=old_wrong_m) + site.ties(1, range(8, 8 + count), new_wrong_m))
    assert found.frames[0].unconfirmed
    assert all(np.less(*site.errors_m(found, day)).all() for day in (0, 1))


@pytest.mark.parametrize("count", [1, 2, 3])
def test_a_stated_move_is_covered_from_its_first_tie(count):
    site = Carried([0, 45])
    found = site.publish(site.ties(0) + site.ties(1, range(count), moved=True))
    errors_m, radii_m = site.errors_m(found, 1)
    assert (errors_m < radii_m).all() and (count == 1 or np.median(errors_m) < 10)
    assert site.errors_m(found, 0)[1].max() < 15


@pytest.mark.parametrize("shift_m", [0, 12, 45j])
def test_a_site_that_was_rehung_is_unconfirmed_and_covers_a_shared_move_until_it_is_tied_again(shift_m):
    site = Carried([0, shift_m])
    found = site.publish(old := site.ties(0))
    assert found.frames[0].unconfirmed and np.less(*site.errors_m(found, 1)).all()
    assert site.errors_m(found, 0)[1].max() < 15
    found = site.publish(old + site.ties(1, moved=shift_m != 0))
    errors_m, radii_m = site.errors_m(found, 1)
    assert not found.frames[0].unconfirmed and (errors_m < radii_m).all() and np.median(radii_m) < 12


@pytest.mark.parametrize("num_right", [1, 2, 4, 7])
def test_swapped_ties_do_not_outvote_the_right_ones(num_right):
    site = Carried([0])
    ties = site.ties(0)
    found = site.publish(ties[:num_right] + [unswapped(tie) for tie in ties[num_right:]])
    assert found.rejected_ties == tuple((array, SWAPPED) for array in range(num_right, 8))
    if num_right == 1:
        assert found.frames[0].origin_lat_lon is None
    else:
        assert np.less(*site.errors_m(found, 0)).all()


def test_dated_ties_that_are_all_worse_than_they_claim_are_seldom_fitted_apart():
    site, arrays = Carried([0, 0]), range(NUM_ARRAYS)
    ties = [site.ties(day, arrays, site.rng.normal(0, 8, (NUM_ARRAYS, 2)) @ [1, 1j]) for day in (0, 1)]
    site.publish(ties[0] + ties[1])
    assert len(site.tying._fitters[0]) <= 3


def test_placements_that_stood_through_the_move_follow_the_newer_ties_and_cover_the_older():
    site = Carried([0, 50], num_turned=0)
    found = site.publish(site.ties(0) + site.ties(1))
    assert site.errors_m(found, 1)[0].max() < 8
    assert np.less(*site.errors_m(found, 0)).all()


def test_a_few_such_placements_widen_nothing():
    site = Carried([0, 50], num_turned=NUM_ARRAYS - 3)
    errors_m, radii_m = site.errors_m(site.publish(site.ties(0) + site.ties(1, moved=True)), 1)
    assert errors_m.max() < 8 and radii_m.max() < 15


def test_ties_that_are_yet_to_be_taken_move_nothing():
    site = Carried([0, 50], num_turned=0)
    errors_m, radii_m = site.errors_m(site.publish(site.ties(0) + site.ties(1), START_S + DAY_S), 0)
    assert errors_m.max() < 8 and radii_m.max() < 15


@pytest.mark.parametrize("num_turned", [0, NUM_ARRAYS])
def test_ties_that_are_taken_again_on_the_same_spots_narrow_the_ellipses(num_turned):
    for seed in range(10):
        site = Carried([0, 0], seed, num_turned)
        old = site.ties(0)
        once_m, twice_m = (site.errors_m(site.publish(ties), 1)[1] for ties in (old, old + site.ties(1)))
        assert np.median(twice_m) < 1.1 * np.median(once_m)


@pytest.mark.parametrize("day", [0, 1])
def test_new_ties_take_the_sounds_since_the_move_along_and_leave_the_earlier(day):
    site = Carried([0, 45])
    before = site.publish(old := site.ties(0))
    passage = Passage(
        EpochPlacements(before), before.frames[0].name, EpochPlacements(site.publish(old + site.ties(1)))
    )
    time_s = START_S + (day + 0.1) * DAY_S
    for x, y, _ in before.placements["position_m"].tolist():
        place = {
            "frame": before.frames[0].name,
            "x": x,
            "y": y,
            "z": 0.0,
            "ellipse": Ellipse(12.0, 12.0, 0.0),
        }
        line = Location(
            cursor="",
            epoch=1,
            event="e1",
            revision=1,
            status="located",
            published=time_s,
            time=time_s,
            **place,
        )
        found = passage.restate(line, list(range(NUM_ARRAYS)))
        assert abs(complex(found.x - x, found.y - y) - site.shifts_m[day]) < 10


def test_a_restart_soon_after_the_move_leaves_each_era_where_its_ties_put_it():
    plain, arrays = Plain(1), np.arange(20)
    places, ties = plain.grid(5, 4), []
    for since_s, until_s, shift_m in (0, 70, 0), (90, 300, 50):
        plain.put(arrays, places + shift_m)
        plain.sounds(since_s, until_s, 2.5, width_m=1200.0)
        tied = places[:8] + shift_m + plain.rng.normal(0, 2, (8, 2)) @ [1, 1j]
        lon, lat = EARTH(tied.real, tied.imag, inverse=True)
        ties += [Tie(f"a{k}", lat[k], lon[k], 4.0, START_S + since_s + 20 + k) for k in range(8)]

    def error_m(found):
        x_m, y_m = present(found, arrays)["position_m"][:, :2].T
        lon, lat = projection(found.frames[0].origin_lat_lon)(x_m, y_m, inverse=True)
        return np.median(np.abs(np.column_stack(EARTH(lon, lat)) @ [1, 1j] - places - 50))

    before = Drive(plain, ties=ties).until(195).last
    if error_m(before) > 8:
        pytest.fail("the new ties had not mended the map")
    after = Drive(plain, previous=before, start_s=195, ties=ties).until(290)
    assert max(error_m(found) for _, found in after.epochs) < 8
