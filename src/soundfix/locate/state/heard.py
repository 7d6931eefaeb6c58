"""A report as a locator keeps it: read with its clock and placement, and weighed against chance."""

from soundfix.locate.kernels.cache import in_lines

# Fields that are read together share a cache line, and those that most searches read come first.
HEARD = in_lines(
    [
        ("serial", "i8"),
        ("track", "i8"),  # the serial of the track that holds it
        ("time_s", "f8"),
        ("x_m", "f8"),
        ("y_m", "f8"),
        ("gain", "f4"),  # log odds that it belongs to its track
        ("frame", "i4"),
        ("east", "f4"),  # this and the next are its direction as a horizontal unit vector
        ("north", "f4"),
        ("bearing_var", "f4"),  # of those
        ("family", "i1"),
        ("aimed", "?"),
        ("usable", "?"),
        ("retrigger", "i1"),  # which of its sound's retriggers it is, or 0: see retriggers.py
        # The second line.
        ("z_m", "f8"),
        ("array", "i4"),
        ("kind", "i4"),
        ("toward_x", "f4"),  # the likeliest unit vector toward the sound, in the frame
        ("toward_y", "f4"),
        ("toward_z", "f4"),
        ("azimuth_var", "f4"),  # this and the next are the array's own noise, before the factor for range
        ("elevation_var", "f4"),
        ("heading_var", "f4"),  # this and the next four are the errors of the calibration
        ("tilt_var", "f4"),
        ("position_var", "f4"),
        ("height_var", "f4"),
        ("clock_var", "f4"),
        ("range_scale", "f4"),
        ("reach", "f4"),  # the share of its usual range that its array had: see activity.py
        # The third.
        ("across", "f4", 3),  # this and the next two complete its `measurement.Reading`
        ("top", "f4", 3),
        ("sensing", "i4"),
        ("clutter_hz", "f4"),  # the rate of chance reports like it, from `usual_hz` and what follows it
        ("echo_hz", "f4"),  # the rate of echoes of known sounds at this moment
        ("repeat_hz", "f4"),  # the rate of unknown sounds from where its last reports pointed
        ("lasting_hz", "f4"),  # the same for the known runs: see beams.py
        ("stray", "f4"),  # its weight in its array's counts: see clutter.py
        ("cues", "f4", 2),  # reliability and level, which both fall with range; NaN if absent
        ("cue_stretch", "f4", 2),  # a factor on its range for each, since rain can make a near sound seem far
        # The fourth.
        ("direction_chance", "f4"),  # the density of a chance report's direction, per square radian
        ("stray_focus", "f4"),  # a factor on the array's clutter and echoes, for its bearing
        ("cue_chance", "f4"),  # the density of its cues for a chance report
        ("usual_hz", "f4"),  # its array's usual strays, for its bearing
        ("lull", "f4"),  # this and the next two were its array's
        ("surge_hz", "f4"),
        ("district_surge_hz", "f4"),
        ("surge_focus", "f4"),  # a factor on the surge for its label, direction and duration: see marks.py
        ("misprint_hz", "f4"),  # the rate of other sounds' reports with a misprinted time: see misprints.py
        ("placement", "i4"),
        ("region", "i4"),
        ("raining", "?"),  # whether its array's surge was rain: see marks.py
        ("event", "i8"),  # the event that last listed it, and the line that did
        ("line", "i8"),
        # The fifth, which only a surge or a quiet site needs.
        ("surge_cue", "f4"),
        ("surge_causes", "f4", 3),
        ("perched", "f4"),  # the chance that it is from a perch and not from anywhere, at even odds
        ("work", "f4"),  # what its search cost its array: see budget.py
        ("gap_s", "f4"),  # since its array's last report from the same direction: see volleys.py
        ("burst_s", "f4"),  # since the first of the quick reports that it follows, or 0
        ("is_round", "?"),  # whether those go on as automatic fire does
        ("is_rumble", "?"),  # whether it is only the rumble of a bang that its array reported: see rumbles.py
    ]
)
