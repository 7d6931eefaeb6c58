# A running saw made a surveyed site throw its true headings away

- **Found by:** A developer (a model), while rerunning the case of [a withdrawn saw](withdrawal-retracts-saws.md).
- **How it showed:** A saw that eight arrays heard for ten minutes had no event. The fault was never in a release.
- **Cause:** Headings are checked against sounds that times alone have placed. Among a saw's reports, times agree by
  chance, at any place.
- **Fix:** `calibrate/tied/chance.py` leaves out a sound if most of its arrays have an unmatched report from the
  same direction within 6 s.
- **Test:** `test_a_running_saw_does_not_discredit_true_headings` in `tests/calibrate/test_survey_headings.py`.
