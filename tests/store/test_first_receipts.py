"""The runs of ids that say when given-back reports were first received."""

import math

import numpy as np

from soundfix.store.reports.first_receipts import FirstReceipts

SPANS_S = [(102.0, 105.0), (103.0, math.inf), (1010.0, 1020.0)]


def test_runs_that_are_added_bit_by_bit_give_the_answers_of_the_stored_ones():
    random, settings, receipts = np.random.default_rng(0), {}, FirstReceipts({})
    ids = np.arange(400)
    given_s, stored_s = random.choice([0.0, *range(100, 108)], len(ids)), 1000.0 + ids // 10
    for part in np.split(ids, 40):
        receipts.add(part, given_s[part], stored_s[part[0]], lambda each: settings.update({each.key: each}))
        stored = FirstReceipts(settings)
        assert [receipts.flipped(*each) for each in SPANS_S] == [stored.flipped(*each) for each in SPANS_S]
    first_s = np.where(given_s > 0, given_s, stored_s)
    assert receipts.of(ids, stored_s).tolist() == first_s.tolist()
    for since_s, until_s in SPANS_S:
        is_flipped = (
            np.frombuffer(receipts.flipped(since_s, until_s), np.int64).searchsorted(ids, "right") % 2
        )
        first, stored = ((since_s <= each) & (each < until_s) for each in (first_s, stored_s))
        assert is_flipped.tolist() == (first != stored).tolist()
