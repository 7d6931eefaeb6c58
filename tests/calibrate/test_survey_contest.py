"""A survey gives way to a map from sounds that it cannot be tied by, but only if that locates far more."""

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.calibrate.tied.contest import Contest
from soundfix.calibrate.tied.plan import is_from_ties
from soundfix.model.calibration import Calibration
from tests.support.calibrate.driving import Drive, calibrated
from tests.support.calibrate.plain import START_S, Plain
from tests.support.calibrate.survey_contest import survey
from tests.support.calibrate.woods import HOUR_S, Woods


def surveyed_plain():
    plain = Plain(1)
    plain.put(range(25), plain.grid())
    plain.clocks = dict.fromkeys(plain.clocks, (1, 0.0))
    plain.sounds(0, 240, 1.5)
    drive = Drive(plain)
    drive.calibrator = SiteCalibrator(plain.roster, Calibration(), CalibratorOptions(true_clocks=True))
    return plain, drive


def test_a_survey_whose_names_are_mixed_up_gives_way_until_it_is_put_right():
    plain, drive = surveyed_plain()
    drive.calibrator.set_ties(survey(plain, slip=7))
    found = drive.until(180).last
    assert not is_from_ties(found) and [frame.origin_lat_lon for frame in found.frames] == [None]
    assert len(calibrated(found)) == len(found.rejected_ties) == 25
    assert plain.map_errors_m(found, range(25)).max() < 15
    drive.calibrator.set_ties(survey(plain))
    found = drive.until(240).last
    assert found.frames[0].origin_lat_lon and len(calibrated(found)) == 25 and not found.rejected_ties


def test_a_right_survey_is_not_refuted():
    plain, drive = surveyed_plain()
    drive.calibrator.set_ties(survey(plain))
    drive.until(180)
    surveyed = [found for _, found in drive.epochs if is_from_ties(found)][-1]
    contest, reports = Contest(), plain.reports
    contest.observe(reports[reports["received_s"] < START_S + 180])
    assert not is_from_ties(drive.last) and not contest.refutes(surveyed, drive.last, START_S + 180, Effort())


def test_a_survey_whose_halves_are_far_out_of_step_gives_way_in_a_busy_spell():
    wrong_m = {array: 222j for array, place in Woods(1).places.items() if place.real < 0}
    woods = Woods(1, wrong_m=wrong_m).wait(2 * HOUR_S)
    woods.sounds(woods.now_s, woods.now_s + 120, 1.6)
    assert not is_from_ties(woods.wait(130, 2).last) and len(calibrated(woods.last)) >= 34
