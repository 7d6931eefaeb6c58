"""What the cold start hands on: rough maps of arrays that share sounds.

A frame is right-handed. Its z is square to the ground, on the side of most arrays' tops, and its origin
and heading are arbitrary. Its metres are seconds of sound at the speed that the caller gave. Its clock
is the median of its arrays' clocks:
frame_time = array_time - offset - drift * (array_time - reference).
"""

from dataclasses import dataclass

import numpy as np

from soundfix.model.arrays import Table

# Sigmas are against the array's neighbours. The map may bend slowly by much more.
LINKED = np.dtype(
    [
        ("array", "i4"),  # index into Roster.arrays
        ("links", "i4"),  # neighbours that agree on its place
        ("boot", "i8"),
        ("position_m", "f8", 3),
        ("frame_from_array", "f8", (3, 3)),
        ("reference_array_time_s", "f8"),
        ("offset_s", "f8"),  # the array's clock minus the frame's, at the reference
        ("drift", "f8"),  # seconds a second; near 0 when the window is too short to tell
        ("position_sigma_m", "f8"),  # on each horizontal axis
        ("height_sigma_m", "f8"),
        ("heading_sigma_rad", "f8"),
        ("tilt_sigma_rad", "f8"),
        ("offset_sigma_s", "f8"),
        ("drift_sigma", "f8"),
        ("useful_share", "f8"),  # of its reports, those that neighbours share, less a spot's repeats
    ],
    align=True,
)


@dataclass(frozen=True, slots=True, eq=False)
class LinkedFrame:
    """One connected map. An array is in at most one frame, once, with the boot that it reported most in."""

    arrays: Table
    """`LINKED` rows, by rising `array`."""
