"""Seats that open and close by the plans."""

import msgspec

from soundfix.model.location import RegionState
from soundfix.store.schema.records import LEADER, PARTS_PLAN_KEY, Claim, Feed, PartsPlan
from soundfix.store.schema.state import State
from tests.support.store.ledgers import Store


def plan(store, *parts):
    assert store.apply(PartsPlan(*store._fence(LEADER), list(parts), True, b"plan")).taken


def test_a_closed_seat_s_records_are_void_even_once_its_name_is_used_again(tmp_path):
    store = Store(tmp_path / "archive")
    assert not store.apply(Claim("n1", "part/1", 0, 0)).taken
    plan(store, 0, 1)
    first = Feed(*store._fence("part/1"), [], seat="part/1")
    assert store.apply(first).taken
    plan(store, 0)
    assert not store.apply(Feed(first.term, 1, [], seat="part/1")).taken
    plan(store, 0, 1)
    assert not store.apply(Claim("n1", "part/1", 0, 0)).taken
    assert store._fence("part/1") == (first.term + 1, 0) and not store.apply(first).taken
    assert store.ledger.setting(PARTS_PLAN_KEY).version == 3


def test_a_released_state_s_regions_and_checkpoint_are_those_of_part_0():
    region = RegionState(region="r1", state="healthy", reachable=1.0, arrays=9, published=1.0)
    stored = msgspec.msgpack.encode({"regions": [region], "checkpoint": b"progress"})
    state = msgspec.msgpack.decode(stored, type=State)
    assert (state.regions, state.part_regions, state.checkpoints) == (
        [region],
        {0: [region]},
        {0: b"progress"},
    )
