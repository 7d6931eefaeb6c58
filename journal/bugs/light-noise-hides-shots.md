# Light noise hid true shots on a new site

An independent test of quiet sites (by a model) found it, in the unreleased fix of [chance bangs](chance-bangs-on-vague-clocks.md).
With one false report from each array every 40 s, 60 of 83 shots were located and 20 had no line. Release 0.6.0 located all.

**Cause.** Any report of far arrays counted against a track, even if all its members were called gunshots and the noise was not.

**Fix.** If the members agree on a label, only reports with that label count. In the same four worlds, 80 of 83 are now
located, and one has no line. The test is in `tests/locate/test_coincidences.py`.

**Cost.** On two new seeds each of rain, drizzle, a thin chorus and two kinds of storm, with 300 shots, ghosts rose from 4
to 7. None was an alert. Recall and the ellipses' size did not change, and the worst share of misses rose from 3.0 to 3.6%.

**Open.** Those four worlds still have 19 ghosts, where 0.6.0 has 7. In two, the median ellipse is about 140 m, and not 30 m.
