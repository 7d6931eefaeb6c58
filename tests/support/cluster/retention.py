"""Asking for deletions, and carrying them out."""

import msgspec

from soundfix.cluster.serving import housekeeping
from soundfix.store.queries.deletion import plan_deletion
from soundfix.store.schema.records import GuardedPut
from soundfix.store.schema.retention import DELETED_EPOCHS_PREFIX, HORIZON_KEY


def ask(cluster, question, node=0):
    return cluster.call(cluster.nodes[node], question(cluster.nodes[node].service))


def delete(store, days, marked=()):
    while deletion := plan_deletion(store.archive, days, marked):
        version, encode = store.ledger.setting(HORIZON_KEY).version, msgspec.msgpack.encode
        beside = {f"{DELETED_EPOCHS_PREFIX}{version}": encode(deletion.epochs)}
        store.apply(GuardedPut(HORIZON_KEY, version, encode(deletion.horizon), beside=beside))
        store.flush()
    housekeeping.delete_files(store.archive)
