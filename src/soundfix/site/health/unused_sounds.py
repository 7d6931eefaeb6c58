"""Why a test sound cannot be of use, as far as its place and its time alone show."""

from collections.abc import Sequence

import numpy as np
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats
from soundfix.model.earth import METRES_A_DEGREE
from soundfix.model.known_sound import KnownSound

_EARSHOT_M = 5000.0  # No horn or shot is heard from farther, even over open ground.
_HELD_S = 86400.0  # Arrays may have held their first reports for so long, until their gateway was up.


def why_unused(sounds: Sequence[KnownSound], arrays_lat_lon: Floats, began_s: float) -> list[str | None]:
    """Return a cause for each sound, or None if none is known. `began_s` is when the first report came."""
    tree = KDTree(_in_space_m(arrays_lat_lon))

    def cause(sound: KnownSound) -> str | None:
        readings = np.array([(sound.lat, sound.lon), (sound.lon, sound.lat)])
        away_m, swapped_m = np.asarray(tree.query(_in_space_m(readings))[0])
        if len(arrays_lat_lon) and away_m > _EARSHOT_M:
            hint = ". Its latitude and longitude seem to be swapped" if swapped_m <= _EARSHOT_M else ""
            return f"the nearest array with a known place is {away_m / 1000:,.0f} km away{hint}"
        if sound.time + sound.time_accuracy_s < began_s - _HELD_S:
            return "it is dated before any array had reported"
        return None

    return list(map(cause, sounds))


def _in_space_m(lat_lon: Floats) -> Floats:
    lat, lon = np.radians(lat_lon).T
    directions = np.column_stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])
    return np.asarray(np.degrees(directions) * METRES_A_DEGREE)
