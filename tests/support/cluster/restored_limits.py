"""Setting a retention limit in a stopped site."""

import msgspec

from soundfix.store.schema.records import GuardedPut
from soundfix.store.schema.retention import DAYS_KEY
from tests.support.cluster.folders import writing


def limit(node_dir, days):
    with writing(node_dir) as store:
        value = days and msgspec.msgpack.encode(days)
        assert store.apply(GuardedPut(DAYS_KEY, store.ledger.setting(DAYS_KEY).version, value)).taken
