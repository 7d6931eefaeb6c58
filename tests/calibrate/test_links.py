"""A gateway that has turned slow does not put its arrays' clocks out when they reboot."""

import numpy as np
import pytest

from soundfix.calibrate.clocks.receipts.radio import Radio
from soundfix.calibrate.clocks.receipts.radio_delay import Links
from soundfix.calibrate.state.working_map import TRACKED
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from soundfix.model.tables import joined
from soundfix.store.schema.epochs import pack_calibration, unpack_calibration, unpack_tables
from tests.support.calibrate.driving import Drive, calibrated
from tests.support.calibrate.map_evidence import ARRAYS, calibrated_plain
from tests.support.calibrate.plain import START_S


def slowed(plain, reports, lag_s, until_s=np.inf):
    """The reports as they come if the western half's gateway turns slow after 250 s."""
    west, time_s = (
        [array for array, place in plain.places.items() if place.real < 0],
        reports["received_s"] - START_S,
    )
    reports["received_s"] += lag_s * (np.isin(reports["array"], west) & (time_s > 250) & (time_s < until_s))
    reports = np.sort(reports, order="received_s")
    reports["id"] = np.arange(len(reports))
    return reports


def clock_errors_s(plain, found):
    clocks = found.clocks[found.arrays["clock"][calibrated(found)]]
    return clocks["offset_s"] - [plain.clocks[array][1] for array in clocks["array"].tolist()]


def errors_after_a_power_cut_s(lag_s, until_s=np.inf, restart_s=None, reread_s=0):
    """The errors of the last clocks of a quiet site, half of which turned slow before all of it rebooted."""
    plain = calibrated_plain()
    plain.shots(200, 12, 60.0)
    plain.put(ARRAYS, list(plain.places.values()), list(plain.headings.values()))
    plain.shots(1200, 30, 30.0)
    drive = Drive(plain, slowed(plain, plain.reports, lag_s, until_s))
    if restart_s:
        block = pack_calibration(drive.until(restart_s).last, None)
        reports = drive.reports[drive.reports["received_s"] > START_S + reread_s]
        drive = Drive(plain, reports, unpack_calibration(block, unpack_tables([block], {})), restart_s)
    return clock_errors_s(plain, drive.until(2200).last)


def errors_after_a_silence_s(lag_s, seed, days=2):
    """As after a power cut, but the site has only been silent, with 48 heartbeats from each array."""
    plain, again_s = calibrated_plain(seed), days * 86_400.0
    plain.shots(200, 20, 60.0)
    plain.shots(again_s, 20, 30.0)
    hours_s, reports = np.arange(again_s / 48, again_s, again_s / 48), plain.reports
    beats = np.zeros((len(hours_s), len(ARRAYS)), REPORT)
    beats["array"], beats["kind"], beats["boot"], beats["temperature_c"] = ARRAYS, HEARTBEAT_KIND, 1, 20.0
    beats["array_time_s"] = START_S + hours_s[:, None] + [plain.clocks[array][1] for array in ARRAYS]
    beats["received_s"] = START_S + hours_s[:, None] + plain.rng.uniform(0.1, 0.4, beats.shape)
    drive = Drive(plain, slowed(plain, joined(reports, beats.ravel()), lag_s)).until(1500)
    for drive.now_s in hours_s.tolist():
        drive.until(drive.now_s + 40)
    drive.now_s = again_s
    return clock_errors_s(plain, drive.until(again_s + 650).last)


@pytest.mark.parametrize("until_s", [np.inf, 1000], ids=["still slow", "fast again"])
@pytest.mark.parametrize("lag_s", [2.0, 15.0])
def test_the_clocks_behind_a_slow_gateway_are_found_again_after_a_power_cut(lag_s, until_s):
    errors_s = errors_after_a_power_cut_s(lag_s, until_s)
    assert len(errors_s) >= 23 and np.ptp(errors_s) < 0.1 and np.abs(errors_s).max() < 0.5


@pytest.mark.parametrize(("lag_s", "restart_s", "reread_s"), [(0, 1250, 0), (0, 1100, 1000), (2, 1100, 1000)])
def test_the_clocks_are_found_again_if_the_service_restarts_in_the_power_cut(lag_s, restart_s, reread_s):
    errors_s = errors_after_a_power_cut_s(lag_s, restart_s=restart_s, reread_s=reread_s)
    assert len(errors_s) >= 23 and np.ptp(errors_s) < 0.1 and np.abs(errors_s).max() < 0.5


@pytest.mark.parametrize("days", [2, 30])
def test_a_slow_gateway_does_not_put_the_clocks_out_in_a_silence(days):
    errors_s = errors_after_a_silence_s(2.0, 3, days)
    assert len(errors_s) >= 23 and np.abs(errors_s).max() < 0.5


def test_a_look_that_is_mostly_of_a_slow_gateway_hardly_moves_a_young_radio_s_usual_delay():
    radio = Radio()
    for _ in range(10):
        radio.learn(np.linspace(0.1, 0.4, 40))
    radio.learn(np.repeat([0.25, 15.25], [19, 21]))
    assert radio.usual_s == pytest.approx(0.25, abs=0.1) and radio.slow_s > 1.0


def lag_s(received_s, delays_s, **next_clock):
    links, clock = Links(), np.zeros(1, TRACKED)
    links.follow_clocks(1, clock)
    for time_s, delay_s in zip(received_s, delays_s, strict=True):
        report = np.zeros(1, REPORT)
        report["received_s"] = time_s
        links.note(report, np.array([delay_s]))
    for name, value in next_clock.items():
        clock[name] = value
    links.follow_clocks(1, clock)
    return links.lags_s(clock["array"], 0.2)[0]


def test_only_a_steady_delay_is_a_lag():
    assert lag_s([0, 60, 120], [2.1, 2.2, 2.4]) == pytest.approx(2.0)
    assert lag_s([0, 60, 120], [2.1, 7.0, 0.3]) == 0
    assert lag_s([0, 1, 2], [2.1, 2.2, 2.4]) == 0


def test_what_passed_for_a_lag_is_forgotten_when_the_clock_is_replaced_within_a_boot():
    assert lag_s([0, 60, 120], [2.1, 2.2, 2.4], id=2) == 0
    assert lag_s([0, 60, 120], [2.1, 2.2, 2.4], id=2, boot=1) == pytest.approx(2.0)
