"""A kernel gives the same for several records at once as for each by itself."""

import math

import numpy as np
import pytest

from soundfix.compiler.simd import WIDTH, from_index, keep, repeated, where
from soundfix.model.jit import compiled, inlined

ROW = np.dtype([("x", "f8"), ("y", "f4"), ("pair", "f4", 2), ("kind", "i4"), ("on", "?")], align=True)
BY_KIND = np.array([3.0, -5.0, 7.0])


@inlined
def formula(a, b, by_kind):
    total = 0.0
    for each in (a, b):
        total = total + math.sqrt(abs(each["x"])) * by_kind[each["kind"]] - each["x"] ** 3 / (1 + each["on"])
    total *= math.copysign(max(a["x"], 0.1), -b["y"]) + min(int(a["on"]) + int(4 * b["x"]), 1)
    is_odd = math.isnan(a["pair"][1]) | (a["kind"] != b["kind"]) & (a["y"] <= 0.5)
    return float(where(is_odd, total, a["pair"][0]))


@compiled
def at_once(rows, by_kind, results):
    count = 0
    for first in range(0, len(rows), WIDTH):
        indices = from_index(first)
        values = formula(rows[indices], repeated(rows[0]), by_kind)
        count = keep(results, count, values, bool(indices < len(rows)) & (values > -1))
    return count


@pytest.fixture
def rows():
    rng, rows = np.random.default_rng(1), np.zeros(203, ROW)
    rows["x"], rows["y"], rows["pair"] = rng.normal(size=203), rng.normal(size=203), rng.normal(size=(203, 2))
    rows["kind"], rows["on"], rows["pair"][::5, 1] = rng.integers(3, size=203), rng.random(203) < 0.5, np.nan
    return rows


def test_vectors_agree_with_plain_python(rows):
    results, plain = np.zeros(len(rows) + WIDTH), np.array([formula(each, rows[0], BY_KIND) for each in rows])
    assert results[: at_once(rows, BY_KIND, results)] == pytest.approx(plain[plain > -1])


def test_no_more_is_kept_than_there_is_room_for(rows):
    with pytest.raises(IndexError):
        at_once(rows, BY_KIND, np.zeros(20))
