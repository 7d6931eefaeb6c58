"""Rain through the whole service: the regions that it deafens, and the calibration that it leaves alone."""

import numpy as np
import pytest

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.weather import calm_part
from soundfix.districts.plan import WHOLE_SITE
from soundfix.locate.batch import associate
from soundfix.locate.proposal import Proposal
from soundfix.model.location import RegionState
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site.balancing.loads import Loads, PartOptions, count_reports
from soundfix.site.balancing.planning import is_small
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.health.deafness import Deafness
from tests.support.simulator.trial import run_trial
from tests.support.site.site import Run


@pytest.fixture(scope="module")
def trial(tmp_path_factory):
    return run_trial(tmp_path_factory.mktemp("rain"), "rain", 21, num_arrays=80, tied=True)


def test_answers_are_right_in_rain(trial):
    assert trial.failures == {}


def test_a_region_is_deafened_for_as_long_as_it_pours(trial):
    burst = trial.world.header.spells[0]
    states = [line for line in trial.lines("regions") if line["region"] != "unplaced"]
    began = next(line for line in states if line["state"] == "degraded")
    ended = next(line for line in states[states.index(began) :] if line["state"] == "healthy")
    assert began["reason"] == "deafened" and "reason" not in ended
    assert burst.since < began["published"] < burst.since + 15
    assert abs(ended["published"] - burst.until) < 10
    lines = [each for each in trial.lines("locations") if each["status"] == "located"]
    assert {
        each["delayed"] for each in lines if began["published"] < each["published"] < burst.until - 10
    } == {True}


def test_lines_are_unconfirmed_while_rain_keeps_sounds_from_testing_the_map(trial):
    burst = trial.world.header.spells[0]
    lines = [each for each in trial.lines("locations") if each["status"] == "located"]
    wet = [each for each in lines if burst.since + 15 < each["published"] < burst.until - 10]
    dry = [each for each in lines if burst.since - 20 < each["published"] < burst.since]
    assert [{each.get("unconfirmed") for each in some} for some in (wet, dry)] == [{True}, {None}]


def test_rain_makes_no_array_suspect(trial):
    assert not [line for line in trial.lines("calibration") if line["state"] == "suspect"]


@pytest.fixture(scope="module")
def wet():
    world = make_world("rain", 21, num_arrays=80)
    return world, true_calibration(world)


def test_noise_laws_are_learned_from_calm_weather_alone(wet):
    world, calibration = wet
    calibration.placements["clutter_hz"] = 0.2
    burst, received_s = world.header.spells[0], world.reports["received_s"]

    def share_kept(from_s):
        reports = world.reports[(from_s < received_s) & (received_s < from_s + 20)]
        found = associate(reports, calibration)
        kept = calm_part(Association(reports, found.matches, found.sounds), WorkingMap.resume(calibration))
        return len(kept.reports) / len(reports)

    assert share_kept(burst.since - 30) == 1
    assert share_kept(burst.since + 20) < 0.05


def judged(wet, reports, listed=0, published=()):
    """The region's reason after each second of some reports, of which sounds list this share."""
    epoch, deafness, reasons = Epoch(1, wet[1]), Deafness(published), []
    healthy = RegionState(region=epoch.region_names[0], state="healthy", reachable=1, arrays=80, published=0)
    seconds = np.floor(reports["received_s"])
    for second in np.unique(seconds):
        new = reports[seconds == second]
        deafness.hear(new)
        deafness.witness([Proposal(1, 0.0, new["id"][: round(listed * len(new))].tolist(), 0, 0.0, 0, None)])
        reasons.append(deafness.mark([healthy], second + 1, epoch)[0].reason)
    return reasons


def test_only_timely_reports_that_no_sound_explains_deafen_a_region(wet):
    world, calibration = wet
    calibration.placements["clutter_hz"] = 0.2
    from_s, received_s = world.header.spells[0].since + 20, world.reports["received_s"]
    reports = world.reports[(from_s < received_s) & (received_s < from_s + 10)]
    reasons = judged(wet, reports)
    assert reasons[:3] == [None] * 3 and reasons[-1] == "deafened"
    assert not any(judged(wet, reports, listed=1))
    backlog = reports.copy()
    backlog["received_s"] += 60
    assert not any(judged(wet, backlog))

    name = Epoch(1, calibration).region_names[0]
    before = RegionState(
        region=name, state="degraded", reason="deafened", reachable=1, arrays=80, published=0
    )
    assert set(judged(wet, reports, published=[before])[:-1]) == {"deafened"}


def test_a_downpour_does_not_cut_a_site_into_parts(wet):
    # For 80 arrays, these parts are about half as large as the usual ones are for Fernmoor.
    (world, calibration), options = wet, PartOptions(load_hz=500.0)
    calibration.placements["clutter_hz"] = 0.2
    run, loads, received_s = Run(world), Loads(options.settle_s), world.reports["received_s"]
    run.calibration = calibration
    run.start()
    for time_s in range(2, round(world.header.spells[0].until - world.header.start) + 30, 2):
        run.until(time_s)
        count_reports(
            counts := np.zeros(80), world.reports[(run.now_s - 2 < received_s) & (received_s <= run.now_s)]
        )
        loads.add(counts, 2.0, WHOLE_SITE, {})
        assert is_small(80, loads.total_hz, options)
    assert "degraded" in {state for _, state in run.states}
