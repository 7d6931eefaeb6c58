"""What marks a calibration as a map from ties, and the causes for which that sets a tie aside."""

from soundfix.calibrate.options import CalibratorOptions
from soundfix.model.calibration import SURVEY_LETTER, Calibration, Frame

REFUTED = "sounds show that its array is somewhere else"
EXCHANGED = "sounds show that its array stands at another array's tie, as when a file's names slip a row"

_AIR_LASTS_S = 86_400.0  # The air's spread is learned over days, so it does not grow within one.


def is_from_ties(calibration: Calibration) -> bool:
    """Return whether this is a map from ties, and not one from sounds alone."""
    return any(frame.is_surveyed for frame in calibration.frames)


def survey_frame(number: int, origin: tuple[float, float] | None, options: CalibratorOptions) -> Frame:
    """Return the frame of a map from ties."""
    return Frame(
        f"{SURVEY_LETTER}{number}", origin, air_lasts_s=_AIR_LASTS_S, by_receipts=not options.true_clocks
    )
