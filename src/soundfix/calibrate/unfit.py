"""Tells the operator of the arrays whose firmware keeps them out of use."""

from collections.abc import Collection

from soundfix.model.calibration import Refusal

_CAUSES = {
    Refusal.WHOLE_SECONDS: "their times are whole seconds, which is too coarse; have them send milliseconds",
    Refusal.CLOCK_RESTARTS: (
        "their clocks start again every few reports, as at a boot for each wake; "
        "have them keep time while they sleep"
    ),
}


def describe_unfit(unfit: Collection[tuple[str, Refusal]]) -> list[str]:
    """Return a warning for each cause among some of `Round.unfit`."""
    names = {cause: [array for array, own in unfit if own == cause] for cause in _CAUSES}
    return [
        f"{len(arrays)} arrays, such as {min(arrays)!r}, are of little or no use: {_CAUSES[cause]}"
        for cause, arrays in names.items()
        if arrays
    ]
