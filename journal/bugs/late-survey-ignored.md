# A survey was ignored if sounds had already made a small map

- **Found by:** A reading of the code (by a model).
- **How it showed:** With six of twelve arrays mapped by sounds, a survey of all twelve placed no more.
- **Cause:** A site that had ever published a map from sounds got no survey.
- **Fix:** As in [survey-ends-before-all-arrays-are-out.md](survey-ends-before-all-arrays-are-out.md).
- **Test:** `test_a_survey_is_used_though_sounds_have_made_a_small_map_first` in `tests/calibrate/test_survey_map.py`.
