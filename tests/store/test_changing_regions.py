"""A change of a few regions is taken with no pass over the others, and with the same result."""

import copy
import random

from soundfix.feed.history import merged_regions
from soundfix.model.location import RegionState
from soundfix.store.schema import state as state_module
from soundfix.store.schema.state import State


class _Whole(State):
    def _update_regions(self, part, changed):
        return False


def _region(number, published_s, arrays=1):
    return RegionState(
        region=f"r{number}", state="healthy", reachable=1.0, arrays=arrays, published=published_s
    )


def test_parts_that_share_regions_and_have_other_clocks_get_the_same_states_either_way():
    draw, quick, whole = random.Random(1), State(), _Whole()
    for step in range(3000):
        part, earlier = draw.randrange(4), copy.copy(quick)
        before = list(earlier.regions)
        numbers = draw.sample(range(5 * part, 5 * part + 7), draw.randrange(4))
        changed = [_region(number, 100 + step // 5 - draw.choice([0, 0, 0, 9]), step) for number in numbers]
        gone = draw.choice([[]] * 30 + [None, [f"r{draw.randrange(22)}"]])
        for state in (quick, whole):
            state.published_s = 100 + step // 5
            state.put_regions(part, changed, gone)
        assert quick.part_regions == whole.part_regions and earlier.regions == before
        assert quick.regions == whole.regions == merged_regions(quick.part_regions)


def test_a_later_state_of_a_parts_own_region_merges_nothing(monkeypatch):
    state = State()
    for part in range(3):
        state.put_regions(part, [_region(2 * part, 1.0), _region(2 * part + 1, 1.0)])
    monkeypatch.setattr(state_module, "merged_regions", None)
    state.put_regions(1, [_region(3, 2.0, arrays=7)], [])
    assert [each.arrays for each in state.regions] == [1, 1, 1, 7, 1, 1]
