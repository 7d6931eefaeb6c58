"""The evidence that a map from ties keeps in its epochs, so that no sound is forgotten with a restart."""

import numpy as np

# A sound that the map has learned from. Oldest first.
KEPT_SOUND = np.dtype(
    [
        ("time_s", "f8"),  # site time, as if every report had come with the median delay and that were none
        ("position_m", "f8", 3),
        ("air_mps", "f4", 3),  # the speed of sound, and the wind along x and y
        ("told_speed_mps", "f4"),  # the speed that the thermometers or the settings gave at that time
        ("kind", "i4"),
    ],
    align=True,
)

# A run of a clock that began with a slight step of its lead, or whose link is not as fast as it first was.
LINK_DELAY = np.dtype(
    [
        ("array", "i4"),
        ("boot", "i8"),
        ("first_id", "i8"),  # as in the run's `CLOCK` rows
        ("step_s", "f8"),  # by which the lead rose as the run began; 0 if that was no slight step
        ("link_s", "f8"),  # how much longer than at first its link is taken to hold each report
        ("former_link_s", "f8"),  # the same before the step, so they are equal if the clock itself stepped
    ],
    align=True,
)

# One array's report of such a sound. In order of sound.
SIGHTING = np.dtype(
    [
        ("array", "i4"),
        ("sound", "i4"),  # index into Calibration.kept_sounds
        ("boot", "i8"),
        ("array_time_s", "f8"),
        ("lead_s", "f8"),  # the array's clock less the service's at that time, as its receipts showed it
        ("lead_sigma_s", "f4"),
        ("doa", "f4", 3),
        ("reliability", "f4"),
    ],
    align=True,
)

# One report of a recent shot that the calibrator has located along with the map. In order of shot.
SOLUTION = np.dtype(
    [
        ("array", "i4"),
        ("report_id", "i8"),
        ("num_reports", "i4"),  # this and the rest are the shot's, and alike in all its rows
        ("kind", "i4"),
        ("time_s", "f8"),  # site time
        ("position_m", "f4", 3),
        ("covariance_m2", "f4", 3),  # horizontal xx, xy and yy, whole
    ],
    align=True,
)
