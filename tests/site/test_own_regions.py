"""The regions that one part of a large site lists."""

from soundfix.model.location import RegionState
from soundfix.site.health.own_regions import OwnRegions


def region(name):
    return RegionState(region=name, state="healthy", frame="f1", reachable=1.0, arrays=100, published=0.0)


def test_no_array_is_counted_twice_while_regions_take_new_names():
    own, _ = OwnRegions(0).divide([region("r2")], {"r2"}, {0: [region("r1")]}, 100, 1.0)
    assert {each.region: each.arrays for each in own} == {"r2": 100, "r1": 0}


def test_a_region_that_goes_to_another_part_keeps_its_arrays():
    own, _ = OwnRegions(0).divide([region("r1")], set(), {0: [region("r1")]}, 100, 1.0)
    assert own == [region("r1")]
