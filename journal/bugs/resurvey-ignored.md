# A surveyed site that was moved and surveyed again ignored the survey

- **Found by** an independent test of positions and history (by a model).
- **How it showed.** Once the map from sounds had taken over, 30 arrays were carried 3 km and given dated ties. 12 of the
  next 16 shots were lost, and the rest stood at the old site or had no latitude. Earlier sounds lost theirs.
- **Cause.** An array that sounds had ever placed counted as known to them, so the survey never came back. And a reboot is
  dated by its first receipt, so a fix taken before that went to the old placement. Old and new ties then had no majority.
- **Fix.** An array is unknown to sounds until one bears it out after its last recorded move. A tie of an array that has
  heard nothing since, and has lost its clock, is held back unless half of its nearest ties agree with it.
- **Test.** `tests/calibrate/test_survey_map.py`: `test_a_survey_comes_back_for_a_site_that_it_says_was_moved`;
  `tests/calibrate/test_places.py`: `test_ties_taken_before_moved_arrays_first_report_do_not_untie_their_old_map`.
