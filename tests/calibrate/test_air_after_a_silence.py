"""The air changes while a forest is silent, and the first sounds afterwards must measure it anew."""

import pytest

from tests.support.calibrate import plain


@pytest.mark.parametrize("change_mps", [-12.0, 12.0])
def test_the_speed_of_sound_is_right_again_ten_shots_after_a_silent_night(monkeypatch, change_mps):
    site, morning_s = plain.Plain(1), 8 * 3600.0
    site.put(range(25), site.grid())
    site.sounds(0, 120, 1.5)
    monkeypatch.setattr(plain, "SPEED_MPS", plain.SPEED_MPS + change_mps)
    site.false_reports(0, morning_s + 600, 1 / 600)
    site.shots(morning_s, 10, gap_s=50.0)
    drive = site.drive(morning_s + 600)
    evening = [found for at_s, found in drive.epochs if at_s < morning_s][-1]
    measured_mps = drive.last.regions["speed_mps"].mean() - evening.regions["speed_mps"].mean()
    assert measured_mps == pytest.approx(change_mps, abs=2.0)
