# A right tie was blamed with its array's wrong one, and a new tie was green before it was judged

- **Found by:** An independent test of the page (by a model).
- **How it showed:** Both rows were "set aside", with the wrong one's distance. A tie 100 km out showed as in use until
  the next epoch.
- **Cause:** An epoch kept one cause for each array, and readers took any tie of an array with a latitude to be in use.
- **Fix:** An epoch lists each tie that it has judged, and the calibration line gives them as `ties`. Any other tie is
  waiting.
- **Test:** `tests/web/test_tie_states.py`, and `test_each_tie_of_an_array_has_its_own_state` in
  `tests/calibrate/test_places.py`.
