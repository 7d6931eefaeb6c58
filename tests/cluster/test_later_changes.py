"""What the operator tells a restore has the effect that it would have on a running site."""

import msgspec

from soundfix.cluster.backup.later_changes import LaterChanges
from soundfix.store.ledger.senders import WITHDRAWAL_PREFIX, Withdrawal, read_all
from soundfix.store.schema.state import Setting


def test_a_withdrawal_does_not_take_the_id_of_one_that_was_cancelled():
    later, settings = LaterChanges(withdrawn=[("stolen", None, 100.0)], places="keep"), {}
    later.apply(settings, 200.0)
    (key,), (first,) = settings, read_all(settings, WITHDRAWAL_PREFIX, Withdrawal)
    settings[key] = Setting(key, 2, msgspec.msgpack.encode(msgspec.structs.replace(first, cancelled=True)))
    for _ in range(2):
        later.apply(settings, 300.0)
    made = read_all(settings, WITHDRAWAL_PREFIX, Withdrawal)
    assert sorted((each.id == first.id, each.cancelled) for each in made) == [(False, False), (True, True)]
