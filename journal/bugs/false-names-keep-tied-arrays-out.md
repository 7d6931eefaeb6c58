# False names kept newly tied arrays out of use

- **Found by:** An independent test of the system's limits (by a model).
- **How it showed:** Once over 4,000 false names had reported twice, arrays that a crew then tied got no district, and their shots no position.
- **Cause:** So many names make the site a large one, whose planner uses ties only if most of the names with no district have one.
- **Fix:** It is also enough that most of those which keep reporting have one. Those are the names with a tenth as many deliveries as the typical array that has a place.
- **Left:** The new arrays wait until the real ones have delivered ten times as often as the false ones, which is about twenty heartbeats. False names that keep reporting still have to be retired.
- **Test:** `tests/districts/test_ties_among_false_names.py`.
