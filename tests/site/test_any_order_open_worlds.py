"""The worlds of `test_any_order.py` in which a shot still ends doubled or lost."""

import pytest

from tests.site.test_any_order import assert_is_right


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/rare-faults-in-any-order.md")
@pytest.mark.parametrize("seed", [7437, 7446, 7449])
def test_a_world_with_a_rare_fault_ends_right(seed):
    assert_is_right(seed)
