"""The worlds of `test_any_order.py` in which a single shot ends, or ended, doubled or lost."""

import pytest

from tests.site.test_any_order import assert_is_right


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/rare-faults-in-any-order.md")
@pytest.mark.parametrize("seed", [7437])
def test_a_world_with_a_rare_fault_ends_right(seed):
    assert_is_right(seed)


def test_shots_after_days_of_silence_are_not_taken_for_one_lasting_source():
    assert_is_right(7446)


def test_a_corrected_copy_is_merged_with_its_twin():
    assert_is_right(7449)
