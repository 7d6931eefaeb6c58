# Taking one tie again unplaced every array that had none (fixed)

- **Found by** an independent test of new fixes (by a model), as a lead.
- **How it showed.** Under a [survey that had come back](survey-return-unplaces-the-rest.md), one of 22 ties was taken again, a few metres off. All 12 arrays
  with borrowed places became `unlinked`. `ties --undo` after a restart did not bring them back, and 15 of 29 shots were lost.
- **Cause.** A borrowed place lasted only while every tie that it rested on stood to the last digit. Once it had lapsed, no epoch held it.
- **Fix.** It lasts while each of those ties' arrays has a tie that agrees with it, within three sigmas (`tied/loans.py`). The same run keeps all 34 arrays, and loses no shot.
- **Option that lost.** Keeping the places while most ties stand. One far tie can set a map's turn, so its correction may move them by more than their ellipses allow.
- **Second fix.** Places that have lapsed stay in the epoch as `lapsed_loans`, with the ties that they rest on, so an undo brings them back after a restart too.
- **Tests.** `tests/calibrate/test_survey_map.py`: `test_borrowed_places_outlast_a_tie_that_is_taken_again_unless_it_lies_elsewhere`.
  `test_borrowed_places_return_when_a_wrong_tie_is_undone_after_a_restart` is of the second fix.
