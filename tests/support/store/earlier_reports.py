"""Random records of reports in formats 1 and 2, and a digest of what a ledger makes of them.

The digests in `test_packed_reports.py` are what this file printed when release 0.5.0 ran it.
"""

import contextlib
import hashlib
import random
import struct
import tempfile
from pathlib import Path

import msgspec

from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import create_archive
from soundfix.store.ledger.machine import Ledger
from soundfix.store.ledger.settings import Token
from soundfix.store.schema.records import Copy, GuardedPut, GuardedReports, Regained, Reports

SENDERS = ["aaaaaaaaaaaa", "bbbbbbbbbbbb", "cccccccccccc", "mqtt/radio", ""]
ARRAYS = [f"a{number}" for number in range(60)]
COLUMNS = ["id", "array", "kind", "boot", "seq", "array_time_s", "received_s", "level_db", "sender"]


def row(draw, array, kind):
    seq, level_db = draw.randrange(6), draw.choice([60, 60, 60, 61])
    return struct.pack("<iBqqd7f", array, kind, 1, seq, 1e9 + seq, 0, 1, 0, 0.5, level_db, 9, 1)


def record_of(draw, ledger, time_s):
    names, next_id = ledger.roster.arrays.names, ledger.state.next_report_id
    if (choice := draw.random()) < 0.1:
        key, limit = "token/" + (name := draw.choice(SENDERS[:3])), frozenset(draw.sample(ARRAYS, 30))
        token = msgspec.msgpack.encode(Token(name, "device", "", 0.0, draw.choice([None, limit])))
        return GuardedPut(key, ledger.setting(key).version, draw.choice([token, token, token, None]))
    arrays, kinds = draw.sample(ARRAYS, 6), [f"k{number}" for number in draw.sample(range(400), 3)]
    senders = [(draw.choice(SENDERS), draw.randrange(1, 5)) for _ in range(draw.randrange(4))]
    # A node listed the names in the order of their first rows.
    numbers = sorted(draw.randrange(6) for _ in range(sum(count for _, count in senders) or 3))
    rows = b"".join(row(draw, number, draw.randrange(3)) for number in numbers)
    fields = time_s, draw.choice([0, next_id // 2, next_id]), arrays, kinds, rows
    if choice < 0.15:
        return Reports(*fields, senders=senders)
    record = GuardedReports(
        *fields, senders=senders, num_absent=draw.randrange(3), num_known=max(len(names) - 2, 0)
    )
    record.room = {name: draw.randrange(3) for name, _ in senders if draw.random() < 0.7}
    record.regained = {name: Regained(draw.randrange(9), time_s - 9, names[::3]) for name in record.room}
    for _ in range(draw.randrange(3) if next_id else 0):
        differing = draw.choice([(), (row(draw, 0, 0), f"k{draw.randrange(400)}")])
        original = draw.randrange(next_id), 1, 1e9
        record.copies.append(Copy(draw.choice(SENDERS[:4]), draw.choice(names), *original, *differing))
    return record


def digest_of(seed, path):
    create_archive(path)
    with contextlib.closing(Archive(path)) as archive:
        draw, ledger, seen = random.Random(seed), Ledger(archive, max_arrays=50), []
        for position in range(1, 400):
            outcome = ledger.apply(position, record_of(draw, ledger, 1e9 + position + draw.randrange(3)))
            seen += sorted(outcome.barred.items()), sorted(outcome.over_quota), sorted(outcome.refused_arrays)
            seen.append(outcome.copies is None or outcome.copies.tolist())
        seen.append(ledger.reports.by_id(0, ledger.state.next_report_id)[COLUMNS].tolist())
    seen += ledger.roster.arrays.names, ledger.roster.kinds.names, ledger.roster.senders.names
    seen += sorted((key, each.value) for key, each in ledger.settings.items() if not key.startswith("token/"))
    return hashlib.sha256(repr(seen).encode()).hexdigest()[:12]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        print([digest_of(seed, Path(folder) / str(seed)) for seed in range(6)])
