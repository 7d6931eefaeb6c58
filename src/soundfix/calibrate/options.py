"""What an operator may tell the calibrator."""

from dataclasses import dataclass

from soundfix.model.errors import InputError
from soundfix.model.noise import LONGEST_DEAD_S

THERMOMETER_ERROR_C = 15.0
"""A sensor in a closed box reads 2 to 5 °C warm from the electronics, and up to 10 °C more from the sun.
Nothing but ties can check that, so an untied map allows for all of it."""
_TEMPERATURE_LIMITS_C = (-60.0, 60.0)
_SPEED_LIMITS_MPS = (290.0, 370.0)


@dataclass(frozen=True, slots=True)
class CalibratorOptions:
    """Sounds give only distance over speed. A temperature or a speed stands in for thermometers."""

    temperature_c: float | None = None
    """The air's temperature while the site first calibrates."""
    speed_of_sound_mps: float | None = None
    """The same, as a speed in still air."""
    humidity_percent: float = 0.0
    """The site's usual relative humidity, with which every temperature is turned into a speed."""
    true_clocks: bool = False
    """The arrays' clocks are right, so ties that cover them give a map before any sound does."""
    left_handed: bool = False
    """The arrays give their directions in left-handed axes. Without this word, their ties look mirrored."""

    thermometer_error_c: float = THERMOMETER_ERROR_C
    """The most by which the thermometers, or the stated temperature, may all be wrong the same way."""
    frame_floor: int = 0
    """New frames are numbered above this, since a history that a restore lost may have used those below."""
    has_receipts: bool = True
    """Receipts were measured. Those of a recording without `received` are made up, and show no clock."""
    shares_cores: bool = False
    """It is one of several districts, and may have so little of a core that any solve would hold it up."""
    dead_time_s: float | None = None
    """How long the detectors are deaf after a report. A quiet site has too few volleys to learn that."""

    def __post_init__(self) -> None:
        if self.temperature_c is not None and self.speed_of_sound_mps is not None:
            raise InputError("give the site's temperature or its speed of sound, not both")
        for name, value, (low, high) in (
            ("temperature", self.temperature_c, _TEMPERATURE_LIMITS_C),
            ("speed of sound", self.speed_of_sound_mps, _SPEED_LIMITS_MPS),
            ("humidity", self.humidity_percent, (0.0, 100.0)),
            ("thermometer error", self.thermometer_error_c, (0.0, 30.0)),
            ("dead time", self.dead_time_s, (0.01, LONGEST_DEAD_S)),
        ):
            if value is not None and not low <= value <= high:
                raise InputError(f"the site's {name} is {value}; it must be between {low} and {high}")
