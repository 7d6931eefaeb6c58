# Sounds that the locator refuses count against a right map (open)

An independent test of quiet sites (by a model) found it. Release 0.6.0 did not do this. Two shots from 1.3 km beyond
the rim left a settled site `degraded` for hours, and the next true shots kept ellipses of 700 m. Two guns within 5 s
did the same on two new sites of eight, where one shot got no line.

**Cause.** Every burst with no position is a lost sound, even one that fits the map as a far front, or that
`coincidences.py` refused. A line is widened before it can prove the map, and is never narrowed. The expected failures
are `tests/site/test_bangs_outside.py` and `tests/locate/test_two_guns.py`.
