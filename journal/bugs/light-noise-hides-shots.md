# Light noise hid true shots on a new site

An independent test of quiet sites (by a model) found it, in the unreleased fix of [chance bangs](chance-bangs-on-vague-clocks.md).
With one false report from each array every 40 s, 60 of 83 shots were located and 20 had no line. Release 0.6.0 located all.

**Cause.** Any report of far arrays counted against a track, even if all its members were called gunshots and the noise was not.

**Fix.** If the members agree on a label, only reports with that label count. In the same four worlds, 80 of 83 are now
located, and one has no line. The test is in `tests/locate/test_coincidences.py`.

**Cost.** On two new seeds each of rain, drizzle, a thin chorus and two kinds of storm, with 300 shots, ghosts rose from 4
to 7. None was an alert. Recall and the ellipses' size did not change, and the worst share of misses rose from 3.0 to 3.6%.

## The ghosts and the wide ellipses

Those worlds then still had 19 ghosts, where 0.6.0 has 7. In two, the median ellipse was about 140 m, and not 30 m.

**Causes.** A quiet site's usual rate of strays outweighs a light noise in the locator's estimate, which stayed about five times too low.
Five strays that fitted a place thus passed for a sound. The map learned from those at a noise's first seconds, and made a lag of up to
2.4 s of them. It learned from no true shot, since strays that woke far arrays made each pass for thunder.

**Fix.** `coincidences.py` weighs a quiet site's track again by the strays of its own moment, label by label. That replaces the rule of
silence beyond earshot for a shot that its hearers surround. The calibrator judges the reach of a shot among the arrays by reports of shots alone.

**Result.** The first form of the fix located 83 of 83, with 2 ghosts and median ellipses of 16 to 24 m. On three seeds each of rain, drizzle
and two choruses, ghosts fell from 40 to 0. Fair weather did not change.

**Wrong guesses.** That form counted a shot's own cracks, and reports that a wrong map misread, as strays, which delayed rifles and lost shots
among swapped arrays. It also let the calibrator learn from a far clap that detectors called a shot.

**Tests.** `tests/locate/test_coincidences.py` and `tests/calibrate/test_tied_chance.py`.
