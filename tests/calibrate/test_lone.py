"""Telling lone sounds from a chorus, on one made-up array."""

import numpy as np
import pytest

from soundfix.calibrate.resect.lone import lone_shares
from soundfix.model.report import REPORT


def heard(rng, bearing_rad, level_db, kind):
    """One report a second, in a random order. Return them, and where each came from in the arguments."""
    order = rng.permutation(len(bearing_rad))
    reports = np.zeros(len(order), REPORT)
    reports["doa"][:, 0], reports["doa"][:, 1] = np.cos(bearing_rad[order]), np.sin(bearing_rad[order])
    reports["array_time_s"], reports["reliability"] = np.arange(len(order)), 0.8
    reports["level_db"], reports["duration_s"], reports["kind"] = level_db[order], np.nan, kind[order]
    return reports, order


@pytest.mark.parametrize("labels", [[1], [2], [7, 8], [1, 2, 3]])
def test_songs_are_told_from_lone_sounds_whatever_they_are_called(labels):
    rng, songs, others = np.random.default_rng(1), 600, 60
    bird = rng.integers(8, size=songs)
    bearing_rad = np.append(
        rng.uniform(0, 7, 8)[bird] + rng.normal(0, 0.05, songs), rng.uniform(0, 7, others)
    )
    level_db = np.append(rng.normal(55, 7, 8)[bird] + rng.normal(0, 2, songs), rng.normal(55, 7, others))
    kind = np.append(rng.choice(labels, songs), rng.integers(1, 4, others))
    reports, order = heard(rng, bearing_rad, level_db, kind)
    lone = lone_shares(reports)
    assert lone[order >= songs].mean() > 5 * lone[order < songs].mean()


def test_sounds_from_all_round_stay_lone_without_levels_or_directions():
    rng = np.random.default_rng(2)
    reports, _ = heard(rng, rng.uniform(0, 2 * np.pi, 200), np.full(200, np.nan), rng.integers(1, 4, 200))
    reports["reliability"][::5], reports["doa"][::5] = 0, 0
    assert lone_shares(reports).min() > 0.4
    assert (lone_shares(reports[::5]) == 1).all()
