"""The ways for a settled map to rest that lost to the product's, as journal/a-sleeping-calibrator.md tells.

`python -m bench.settled_calibrator --design NAME` runs one. Each follows the clocks and the air by plain
sounds, and keeps each array's sums of misses and of residuals. They differ in when the checker listens.
"""

from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.validate.screen import Screen

_YEAR_S = 365 * 86_400.0


def _without_screen(rest_s: float) -> None:
    vars(SAMPLING)["longest_rest_s"] = rest_s

    def shows_nothing(screen: Screen, *_: object) -> bool:
        screen.forget()
        return False

    Screen.shows_fault = shows_nothing  # type: ignore[method-assign, assignment]


def sums() -> None:
    """Sums alone. The checker never hears anything."""
    _without_screen(_YEAR_S)


def timed() -> None:
    """Sums, and a checker that hears 18 s in each minute, whatever they show."""
    _without_screen(SAMPLING.first_rest_s)


DESIGNS = {"sums": sums, "timed": timed}
