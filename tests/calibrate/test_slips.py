"""Rows of a survey whose names have slipped are set aside, though the arrays report no directions."""

import numpy as np
import pytest

from soundfix.calibrate.estimator.neighbours import slipped_run
from soundfix.locate.batch import associate
from soundfix.site.epochs.epoch import Epoch
from tests.support.calibrate.driving import calibrated
from tests.support.calibrate.plain import START_S, Plain
from tests.support.calibrate.slips import END_S, NUM_ARRAYS, surveyed


@pytest.mark.parametrize(("first", "slip"), [(21, 1), (21, -1), (0, 1)])
def test_the_rows_that_have_slipped_are_set_aside_and_no_others(first, slip):
    found = surveyed(slice(first, None), slip)[0].last
    assert calibrated(found).tolist() == list(range(first))
    assert len(found.rejected_ties) == NUM_ARRAYS - first


def test_right_rows_that_have_heard_little_do_not_join_the_run():
    found = surveyed(slice(21, None), 1, silent=range(21))[0].last
    assert set(range(14)) <= set(calibrated(found).tolist())
    assert len(found.rejected_ties) >= NUM_ARRAYS - 21


def test_what_they_reported_before_they_were_set_aside_is_owed_a_second_look():
    epochs = [Epoch(k, found) for k, (_, found) in enumerate(surveyed(slice(21, None), 1)[0].epochs)]
    assert epochs[-1].discredited_since(epochs[0]).tolist() == list(range(21, NUM_ARRAYS))


def test_reports_that_match_nothing_are_no_sign_of_a_slip():
    assert len(calibrated(surveyed(hz=0.1, rain_hz=0.3)[0].last)) == NUM_ARRAYS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/half-slipped-survey-guesses.md")
def test_the_first_sounds_are_not_put_where_slipped_rows_happen_to_fit_them():
    drive, reports, shots = surveyed(slice(None), 1)
    found = [found for at_s, found in drive.epochs if at_s < 15][-1]
    sounds = associate(reports[reports["received_s"] < START_S + 20], found).sounds
    assert found.frames[0].origin_lat_lon == (54.3, -2.5)
    made = shots[np.abs(sounds["time_s"][:, None] - START_S - np.arange(len(shots)) / 1.5).argmin(axis=1)]
    assert np.abs(sounds["position_m"][:, :2] @ [1, 1j] - made).max() < 100


@pytest.mark.parametrize("slip", [1, -1])
def test_a_slip_is_found_among_rows_that_are_in_no_order_of_place(slip):
    found = surveyed(slice(21, None), slip, in_order=False)[0].last
    assert set(range(21, NUM_ARRAYS)) <= {array for array, _ in found.rejected_ties}
    assert set(range(19)) <= set(calibrated(found).tolist())


@pytest.mark.parametrize("in_order", [True, False])
@pytest.mark.parametrize(("hz", "rain_hz"), [(1.5, 0.0), (0.1, 0.3), (0.02, 1.0)])
def test_arrays_that_report_together_show_no_slip_in_a_right_survey(in_order, hz, rain_hz):
    for seed in range(10):
        plain = Plain(seed)
        places = np.array(plain.grid(7, 6))
        plain.put(range(NUM_ARRAYS), places := places if in_order else plain.rng.permutation(places))
        plain.clocks = dict.fromkeys(plain.clocks, (1, 0.0))
        plain.shots(0, round(END_S * hz), 1 / hz)
        plain.false_reports(0, END_S, rain_hz)
        places_m = np.column_stack([places.real, places.imag])
        assert slipped_run(places_m, plain.reports["array"], plain.reports["array_time_s"]) == slice(0)
