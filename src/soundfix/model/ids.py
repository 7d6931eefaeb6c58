"""Ids of events and incidents: a letter, then the cursor of the first line in base 36."""

import re
from functools import lru_cache
from typing import Literal

import numpy as np

Letter = Literal["e", "i"]

# Twelve digits of base 36 always fit SQLite's integers.
_ID = re.compile(r"[ei][1-9a-z][0-9a-z]{0,11}")
_DIGIT_PAIRS = [np.base_repr(number, 36).lower().zfill(2) for number in range(36**2)]


def make_id(letter: Letter, cursor: int) -> str:
    """Return the id of the event ("e") or incident ("i") whose first line has this cursor."""
    high, low = divmod(cursor, len(_DIGIT_PAIRS))
    return letter + (_digits(high) + _DIGIT_PAIRS[low] if high else _DIGIT_PAIRS[low].lstrip("0"))


@lru_cache(maxsize=256)
def _digits(number: int) -> str:
    """Ids that are made at about one time differ only in their last digits."""
    return make_id("e", number)[1:]


def is_id(text: str, letter: Letter) -> bool:
    """Return whether the text has the form that `make_id` gives."""
    return text.startswith(letter) and _ID.fullmatch(text) is not None


def number_of(name: str) -> int:
    """Return the cursor that an id was made from."""
    return int(name[1:], 36)
