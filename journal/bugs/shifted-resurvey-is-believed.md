# A map from ties believed a second survey that shifted it

- **Found by:** An independent test of a quiet site's answers (by a model).
- **How it showed:** After a survey whose datum was 110 m out, all 53 later ellipses missed, in `healthy` regions.
- **Cause:** Any dated tie that disagreed was taken for a move, and nothing read `Tie.moved`.
- **Fix:** `tied/tie_doubts.py` finds a shift that neighbours' new ties share. Ellipses cover both places, at 180 m in that case, and regions are `unconfirmed` until the operator explains it. See [the design](../errors-a-whole-map-shares.md).
- **Test:** `test_a_second_survey_that_shifts_the_map_is_covered_until_the_operator_explains_it`, in `tests/calibrate/test_tied_shared_errors.py`
