"""A file of test sounds."""

from soundfix.formats.fix_files import Columns, Fix, optional_number, read_fixes
from soundfix.model.known_sound import USUAL_TIME_ACCURACY_S, KnownSound

SOUND_COLUMNS = Columns("test sound", ("lat", "lon", "time"), ("accuracy_m", "time_accuracy_s", "alt_m"))
_TIME_ACCURACIES_S = (0.001, 3600.0)  # A time that is vaguer than an hour picks no sound out.


def parse_known_sounds(data: bytes) -> list[KnownSound]:
    """Return the test sounds of a CSV or GPX file."""
    return list(read_fixes(data, SOUND_COLUMNS, _sound).values())


def _sound(fix: Fix, cells: dict[str, str]) -> KnownSound:
    assert fix.time is not None
    within_s = optional_number(cells, "time_accuracy_s", "s", _TIME_ACCURACIES_S) or USUAL_TIME_ACCURACY_S
    return KnownSound(fix.lat, fix.lon, fix.accuracy_m, fix.time, within_s, fix.alt_m)
