"""What a withdrawal does to the places that were learned from its reports. Over a real archive."""

import msgspec
import numpy as np
import pytest

from soundfix.model.calibration import has_heading
from soundfix.model.tie import Tie
from soundfix.store.ledger.fix_sets import TIES
from soundfix.store.ledger.settings import TIES_KEY
from soundfix.store.queries.unfounded import unfounded_arrays
from soundfix.store.schema.records import Put
from tests.support.cluster.unlearning import LATER_S, NUM_ARRAYS, Site, count_calibrated
from tests.support.store.ledgers import START_S


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    site.plain.sounds(0, LATER_S - 5, 1.5)
    yield site
    site.store.close()


def test_a_withdrawal_that_is_cancelled_costs_no_place(site):
    assert (count := count_calibrated(site.until(LATER_S))) > 20
    withdrawals = [site.withdrawn(array, 0) for array in range(NUM_ARRAYS)]
    site.restart(withdrawals)
    site.until(LATER_S + 1)
    site.restart([msgspec.structs.replace(each, cancelled=True) for each in withdrawals])
    assert count_calibrated(site.until(LATER_S + 2)) >= count


def withdraw_all(site):
    site.until(LATER_S)
    site.restart([site.withdrawn(array, 0, LATER_S) for array in range(NUM_ARRAYS)])


def test_a_saw_is_located_after_a_withdrawal_that_reaches_back_to_the_installation(site):
    site.plain.saw(LATER_S + 10, LATER_S + 40, 100 + 50j)
    withdraw_all(site)
    lines = site.feed_until(LATER_S + 40)
    assert {line.sort for line in lines} == {"lasting"} and len({line.incident for line in lines}) == 1
    assert min(line.published for line in lines) < START_S + LATER_S + 30


def test_a_lone_shot_is_located_after_a_withdrawal_that_reaches_back_to_the_installation(site):
    site.plain.sound(LATER_S + 10, 100 + 50j)
    withdraw_all(site)
    (line,) = site.feed_until(LATER_S + 40)
    assert line.time == pytest.approx(START_S + LATER_S + 10, abs=0.5)


def forgetting(site, arrays, since_s):
    withdrawals = (site.withdrawn(array, since_s, LATER_S) for array in arrays)
    return [msgspec.structs.replace(each, forgets=each.name) for each in withdrawals]


def test_a_map_that_rests_on_withdrawn_reports_is_given_up_if_the_admin_says_so_and_learned_again(site):
    site.plain.sounds(LATER_S + 5, 2 * LATER_S, 1.0)
    site.until(LATER_S)
    site.restart(withdrawals := forgetting(site, range(NUM_ARRAYS), 0))
    assert not len(site.until(LATER_S + 1).placements)
    assert (count := count_calibrated(site.until(2 * LATER_S + 10))) > 20
    site.restart(withdrawals, reread=False)
    assert count_calibrated(site.until(2 * LATER_S + 11)) >= count


def test_only_the_places_that_were_learned_from_withdrawn_reports_are_forgotten(site):
    before = site.until(LATER_S).arrays["placement"]
    site.restart([*forgetting(site, [3], 0), *forgetting(site, [4], LATER_S - 10)])
    after = site.until(LATER_S + 1).arrays["placement"]
    assert np.flatnonzero((before >= 0) & (after < 0)).tolist() == [site.number(3)]


def test_a_map_from_ties_forgets_the_headings_that_withdrawn_reports_gave_it_and_keeps_its_ties(tmp_path):
    site, metres_per_degree = Site(tmp_path), 111_000
    places = site.plain.places.items()
    ties = [Tie(f"a{n}", *(np.array([at.imag, at.real]) / metres_per_degree).tolist(), 8) for n, at in places]
    site.store.apply(Put(TIES_KEY, 0, msgspec.msgpack.encode(TIES.packed(ties)[0])))
    site.plain.sounds(0, 1500, 0.02)
    learned = site.until(1800)
    assert learned.frames[0].is_surveyed and has_heading(learned.placements).sum() > 15
    withdrawals = [site.withdrawn(array, 0, 1800) for array in range(NUM_ARRAYS)]
    assert unfounded_arrays(site.store.archive, withdrawals[12]) == [site.number(12)]
    site.restart([msgspec.structs.replace(each, forgets=each.name) for each in withdrawals])
    left = site.until(1900)
    assert len(left.placements) == len(learned.placements) and not len(left.sightings)
    assert not has_heading(left.placements).any()
    site.store.close()
