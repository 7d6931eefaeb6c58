"""Numbers that are written a word at a time are those that Python writes."""

import random
from decimal import Decimal

import numpy as np
import pytest

from soundfix.feed.packed.digits import put_base_36, put_number, put_text, put_whole
from soundfix.model.jit import brief

EDGES = [base**power + step for base in (10, 36) for power in range(19) for step in (-1, 0, 1)]
DRAWN = [random.Random(seed).getrandbits(1 + seed % 62) * 10 ** (seed % 3) for seed in range(5000)]
NATURALS = [value for value in (*EDGES, *DRAWN, 2**63 - 1) if value < 2**63]


@brief
def write(text, value, decimals):
    if decimals == -1:
        return put_whole(text, 0, value)
    return put_base_36(text, 0, value) if decimals == -2 else put_number(text, 0, value, decimals)


def written(value, decimals):
    text = np.zeros(40, np.uint8)
    return text[: write(text, value, decimals)].tobytes().decode()


def test_whole_numbers_and_ids():
    for value in NATURALS:
        assert [written(each, -1) for each in (value, -value - 1)] == [str(value), str(-value - 1)]
        assert written(value, -2) == np.base_repr(value, 36).lower()


@pytest.mark.parametrize("decimals", range(9))
def test_decimals_have_no_needless_zeros(decimals):
    for value in (*NATURALS, *(-each for each in NATURALS)):
        whole, _, rest = f"{Decimal(value).scaleb(-decimals):f}".partition(".")
        assert written(value, decimals) == (f"{whole}.{rest.rstrip('0') or 0}" if decimals else whole)


def test_nothing_is_written_past_the_end():
    with pytest.raises(IndexError):
        write(np.zeros(12, np.uint8), 10**15, -1)


def test_a_text_is_copied_also_from_the_end_of_its_array():
    source = np.arange(1, 31, dtype=np.uint8)
    for start in range(31):
        for stop in range(start, 31):
            text = np.zeros(40, np.uint8)
            assert text[: put_text(text, 0, source, start, stop)].tolist() == source[start:stop].tolist()
