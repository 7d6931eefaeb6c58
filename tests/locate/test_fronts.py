import numpy as np
import pytest

from soundfix.locate.batch import associate
from soundfix.locate.locator import Locator
from soundfix.model.measurement import Sensing
from soundfix.model.report import REPORT
from tests.support.locate.forest import (
    GUNSHOT,
    RADIO_S,
    SPEED_MPS,
    START_S,
    changed,
    error_m,
    forest,
    hear,
    numbered,
    play,
    standing,
)

SITE = forest(side=11)
FLAT = changed(SITE, "placements", sensing=Sensing.AZIMUTH)
SITES = pytest.mark.parametrize("site", [SITE, FLAT], ids=["full", "flat"])


def hear_afar(site, source_m, time_s, rng, share=0.8):
    """A loud bang as most arrays report it, with blurred onsets and directions and an uneven radio."""
    arrays = np.flatnonzero(rng.random(len(site.placements)) < share)
    toward_m = source_m - site.placements["position_m"][arrays]
    range_m, reports = np.linalg.norm(toward_m, axis=1), np.zeros(len(arrays), REPORT)
    onset_s = START_S + time_s + range_m / SPEED_MPS + rng.exponential(0.02, len(arrays))
    reports["array"], reports["kind"], reports["reliability"], reports["level_db"] = (
        arrays,
        GUNSHOT,
        0.6,
        np.nan,
    )
    reports["array_time_s"] = onset_s + site.clocks["offset_s"][arrays]
    reports["received_s"] = onset_s + RADIO_S + rng.exponential(0.05, len(arrays))
    toward = toward_m / range_m[:, None] + rng.normal(0, 0.05, toward_m.shape)
    doa = np.vecmat(toward, site.placements["frame_from_array"][arrays])
    doa[site.placements["sensing"][arrays] == Sensing.AZIMUTH, 2] = 0
    reports["doa"] = doa / np.linalg.norm(doa, axis=1, keepdims=True)
    return reports


def storm(site, flashes=12):
    """A flash every 40 s, over the site or beside it, each with three peals from along its channel."""
    rng, peals = np.random.default_rng(1), []
    for flash in range(flashes):
        middle_m = np.append(rng.normal(0, 2500, 2), rng.uniform(1500, 4000))
        for share in (0.9, 0.5, 0.3):
            peals.append(hear_afar(site, middle_m + rng.normal(0, [700, 700, 200]), 40.0 * flash, rng, share))
    return peals


@SITES
def test_thunder_is_not_published_as_a_place_on_the_ground(site):
    assert not play(Locator(site), numbered(*storm(site)))


@SITES
def test_thunder_gives_the_calibration_and_the_backfill_nothing(site):
    assert not associate(numbered(*storm(site)), site).proposals()


@SITES
def test_a_bang_well_outside_the_site_is_not_published_inside_it(site):
    rng = np.random.default_rng(2)
    angles_rad = np.arange(8) * np.pi / 4 + 0.2
    sources_m = 5000 * np.column_stack([np.cos(angles_rad), np.sin(angles_rad), np.zeros(8)])
    bangs = [hear_afar(site, source_m, 60.0 * bang, rng) for bang, source_m in enumerate(sources_m)]
    assert not standing(play(Locator(site), numbered(*bangs)))


@SITES
def test_shots_fired_under_the_thunder_are_found(site):
    spots_m = np.random.default_rng(3).uniform(-1000, 1000, (12, 2))
    peals = storm(site)
    times_s = [np.median(peal["received_s"]) - START_S - 1 for peal in peals[::3]]
    shots = [hear(site, *spot_m, time_s) for spot_m, time_s in zip(spots_m, times_s, strict=True)]
    found = standing(play(Locator(site), numbered(*peals, *shots)))
    assert len(found) == len(spots_m)
    assert max(error_m(sound, *spot_m) for sound, spot_m in zip(found, spots_m, strict=True)) < 5


def test_a_few_rays_that_point_as_a_passing_front_does_get_no_line_but_those_from_elsewhere_do():
    def lines(x_m):
        peal = hear_afar(SITE, np.array([-5000.0, 0, 1500]), 0.0, np.random.default_rng(0))
        return standing(play(Locator(SITE), numbered(peal, hear(SITE, x_m, 0, 19.0, count=5))))

    assert not lines(-1900)
    assert len(lines(1700)) == 1
