import bisect

from hypothesis import given
from hypothesis import strategies as st

from soundfix.model.search import first_near


@given(st.lists(st.integers(0, 99), max_size=80).map(sorted), st.integers(-1, 100), st.integers(-5, 90))
def test_a_search_from_any_guess_finds_what_bisection_does(values, wanted, guess):
    assert first_near(values, wanted, guess) == bisect.bisect_left(values, wanted)
