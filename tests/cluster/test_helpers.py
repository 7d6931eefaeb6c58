"""A stream from another process ends, fails and is abandoned as a generator would."""

import itertools
from contextlib import closing

import pytest

from soundfix.cluster.helpers import Stream


def test_a_stream_yields_every_item_and_then_stays_ended():
    with closing(Stream(2, range, 50)) as numbers:
        assert list(numbers) == list(range(50))
        assert next(numbers, None) is None


def test_a_makers_error_is_raised_after_its_items():
    with closing(Stream(2, map, int, ["1", "x"])) as numbers:
        assert next(numbers) == 1
        with pytest.raises(ValueError, match="invalid literal"):
            next(numbers)


def test_a_helper_that_dies_is_not_taken_for_the_end():
    with closing(Stream(2, itertools.count)) as numbers:
        numbers.process.kill()
        with pytest.raises(RuntimeError, match="died"):
            list(numbers)
