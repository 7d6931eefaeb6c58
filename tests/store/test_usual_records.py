"""A usual record of reports, which is applied in one compiled call, does exactly what any other would."""

import contextlib
import random

from soundfix.store.reports import applier
from soundfix.store.schema.records import Quotas
from tests.support.store.ledgers import START_S, Store, report


def _as_bytes(table):
    return None if table is None else table.tobytes()


def test_the_one_call_and_the_single_steps_agree_on_repeats_and_copies(tmp_path, monkeypatch):
    calls, apply_rows = [], applier.apply_rows
    monkeypatch.setattr(applier, "apply_rows", lambda *given: calls.append(1) or apply_rows(*given))
    draw, waiting, num_copies, num_applied = random.Random(1), [], 0, 0
    with (
        contextlib.closing(Store(tmp_path / "a")) as usual,
        contextlib.closing(Store(tmp_path / "b")) as other,
    ):
        for step in range(400):
            keys = [(draw.randrange(6), step - draw.randrange(4)) for _ in range(draw.choice([1, 3, 30]))]
            reports = [
                report(
                    f"a{array}", 1, seq, START_S + seq, level_db=draw.choice([60] * 9 + [61]), age_s=seq % 2
                )
                for array, seq in keys
            ]
            waiting.append(usual.record_of(reports, START_S + step / 10, draw.choice(["g1", "g2", "g3"])))
            while len(waiting) > draw.randrange(4):
                first = usual.apply(record := waiting.pop(draw.randrange(len(waiting))))
                record.quotas = Quotas()  # These limit nothing, but the record is no longer usual.
                second = other.apply(record)
                assert _as_bytes(first.reports) == _as_bytes(second.reports)
                assert (first.copies is None) == (second.copies is None)
                assert first.copies is None or first.copies.tolist() == second.copies.tolist()
                num_copies, num_applied = num_copies + (first.copies is not None), num_applied + 1
        assert usual.state == other.state
        for name in ("received_s", "sender"):
            assert usual.ledger.last_heard[name].tolist() == other.ledger.last_heard[name].tolist()
        assert len({each.ledger.applier.repeats.marks(6).tobytes() for each in (usual, other)}) == 1
    assert num_copies > 50 and 300 < len(calls) <= num_applied
