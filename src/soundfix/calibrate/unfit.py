"""Tells the operator of the arrays whose firmware keeps them, or some of their reports, out of use."""

from collections.abc import Collection

from soundfix.model.calibration import Refusal

_CAUSES = {
    Refusal.WHOLE_SECONDS: (
        "are of little or no use: their times are whole seconds, which is too coarse; "
        "have them send milliseconds"
    ),
    Refusal.CLOCK_RESTARTS: (
        "are of little or no use: their clocks start again every few reports, as at a boot for each wake; "
        "have them keep time while they sleep"
    ),
    Refusal.UNPADDED_TIMES: (
        "lose one report in ten: the fractions of their times lack leading zeros; "
        "have them print microseconds as %06d, or milliseconds as %03d"
    ),
    Refusal.TORN_TIMES: (
        "have some times a whole second out: their seconds and their fractions roll over at different "
        "moments, which is mended for most reports; have them take both from one reading of one clock"
    ),
}


def describe_unfit(unfit: Collection[tuple[str, Refusal]]) -> list[str]:
    """Return a warning for each cause among some of `Round.unfit`."""
    names = {cause: [array for array, own in unfit if own == cause] for cause in _CAUSES}
    return [
        f"{len(arrays)} arrays, such as {min(arrays)!r}, {_CAUSES[cause]}"
        for cause, arrays in names.items()
        if arrays
    ]
