"""Moves of a whole site that its sounds cannot show."""

import numpy as np
import pytest

from tests.support.calibrate.map_evidence import ARRAYS, LATER_S, calibrated_plain, rehung_nearby


def test_the_ellipses_of_an_untied_sites_rehung_arrays_allow_for_all_having_moved_one_way():
    old, new = rehung_nearby(1, np.full(len(ARRAYS), 12.0))
    error_m = 12 - np.linalg.norm((new["position_m"] - old["position_m"])[:, :2].mean(axis=0))
    assert error_m < 3 * np.sqrt(np.median(np.trace(new["shared_covariance_m2"], axis1=1, axis2=2)) / 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/what-a-reboot-did.md")
def test_a_site_that_is_laid_out_again_elsewhere_in_the_same_pattern_does_not_vouch_for_its_old_frame():
    plain = calibrated_plain()
    plain.put(ARRAYS, 3000 + np.array(list(plain.places.values())), list(plain.headings.values()))
    plain.sounds(LATER_S, LATER_S + 100, 1.5, 3000)
    frames = plain.drive(LATER_S + 100).last.frames
    assert frames[-1].name != "f1" or frames[-1].unconfirmed
