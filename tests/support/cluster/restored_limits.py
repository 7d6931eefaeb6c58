"""Setting a retention limit in a stopped site."""

import msgspec

from soundfix.store.records import GuardedPut
from soundfix.store.retention import DAYS_KEY
from tests.support.cluster.folders import writing


def limit(node_dir, days):
    with writing(node_dir) as store:
        value = days and msgspec.msgpack.encode(days)
        assert store.apply(GuardedPut(DAYS_KEY, store.ledger.setting(DAYS_KEY).version, value)).taken
