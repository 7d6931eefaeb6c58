"""A report as a locator keeps it: read with its clock and placement, and weighed against chance."""

import numpy as np

# What every search reads comes first, to share cache lines.
HEARD = np.dtype(
    [
        ("serial", "i8"),
        ("track", "i8"),  # the serial of the track that holds it
        ("gain", "f4"),  # log odds that it belongs to its track
        ("frame", "i4"),
        ("array", "i4"),
        ("aimed", "?"),
        ("usable", "?"),
        ("retrigger", "i1"),  # which of its sound's retriggers it is, or 0: see retriggers.py
        ("raining", "?"),  # whether its array's surge was rain: see marks.py
        ("time_s", "f8"),
        ("x_m", "f8"),
        ("y_m", "f8"),
        ("z_m", "f8"),
        ("toward_x", "f4"),  # the likeliest unit vector toward the sound, in the frame
        ("toward_y", "f4"),
        ("toward_z", "f4"),
        ("east", "f4"),  # the same direction as a horizontal unit vector, and its variance
        ("north", "f4"),
        ("bearing_var", "f4"),
        ("azimuth_var", "f4"),  # this and the next are the array's own noise, before the factor for range
        ("elevation_var", "f4"),
        ("across", "f4", 3),  # this and the next two complete its `measurement.Reading`
        ("top", "f4", 3),
        ("sensing", "i4"),
        ("heading_var", "f4"),  # this and the next four are the errors of the calibration
        ("tilt_var", "f4"),
        ("position_var", "f4"),
        ("height_var", "f4"),
        ("clock_var", "f4"),
        ("range_scale", "f4"),
        ("reach", "f4"),  # the share of its usual range that its array had: see activity.py
        ("stray", "f4"),  # its weight in its array's counts: see clutter.py
        ("clutter_hz", "f4"),  # the rate of chance reports like it, from the fields that follow `cue_chance`
        ("echo_hz", "f4"),  # the rate of echoes of known sounds at this moment
        ("repeat_hz", "f4"),  # the rate of unknown sounds from where its last reports pointed
        ("lasting_hz", "f4"),  # the same for the known runs: see beams.py
        ("stray_focus", "f4"),  # a factor on the array's clutter and echoes, for its bearing
        ("direction_chance", "f4"),  # the density of a chance report's direction, per square radian
        ("cues", "f4", 2),  # reliability and level, which both fall with range; NaN if absent
        ("cue_stretch", "f4", 2),  # a factor on its range for each, since rain can make a near sound seem far
        ("cue_chance", "f4"),  # their density for a chance report
        ("usual_hz", "f4"),  # its array's usual strays, for its bearing
        ("lull", "f4"),  # this and the next two were its array's
        ("surge_hz", "f4"),
        ("district_surge_hz", "f4"),
        ("surge_focus", "f4"),  # a factor on the surge for its label, direction and duration: see marks.py
        ("surge_cue", "f4"),
        ("surge_causes", "f4", 3),
        ("perched", "f4"),  # the chance that it is from a perch and not from anywhere, at even odds
        ("work", "f4"),  # what its search cost its array: see budget.py
        ("placement", "i4"),
        ("region", "i4"),
        ("kind", "i4"),
        ("family", "i4"),
        ("event", "i8"),  # the event that last listed it, and the line that did
        ("line", "i8"),
    ],
    align=True,
)
