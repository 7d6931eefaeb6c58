"""Test sounds: sounds that a crew made on purpose, at a place and a time that it noted."""

import msgspec

USUAL_TIME_ACCURACY_S = 60.0
"""A time that was read off a watch, or tapped in just afterwards, is right to about a minute."""


class KnownSound(msgspec.Struct, frozen=True, gc=False):
    """One test sound. Its place is a fix like a tie's, with the errors of `model.fix_error`."""

    lat: float
    lon: float
    accuracy_m: float
    """The 68% radius."""
    time: float
    """Unix seconds. It picks the sound out among others, and is too rough to set a clock by."""
    time_accuracy_s: float = USUAL_TIME_ACCURACY_S
    """The sound was made no more than this long before or after `time`."""
    alt_m: float | None = None
