# False names kept newly tied arrays out of use

- **Found by:** An independent test of suspected bugs (by a model).
- **How it showed:** Once over 4,000 false names had reported twice, arrays that a crew then tied got no district, and their shots no position. On a new site of 16 tied arrays, 40 such names kept it from having any map.
- **Cause:** So many names make the site a large one, whose planner uses ties only if most of the names with no district have one. A small site's calibrator likewise wants ties for half of the names that have reported twice.
- **Fix:** It is also enough that most of those which keep reporting have one. Those are the names with a tenth as many deliveries as the typical array that has a place.
  The calibrator no longer counts an untied name that has heard no sound, and has sent under a quarter as many heartbeats as the typical tied array.
  On a real node, with 40 names or 4,100, before the first map or after it, all 18 shots were then located.
- **Left:** The new arrays wait until the real ones have delivered ten times as often as the false ones, which is about twenty heartbeats. False names that keep reporting still have to be retired.
- **Tests:** `tests/districts/test_ties_among_false_names.py` and `tests/calibrate/test_survey_among_false_names.py`.
