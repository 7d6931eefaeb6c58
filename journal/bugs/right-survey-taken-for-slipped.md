# A right survey was taken for a slipped one

- **Found by:** An independent test of quiet forests (by a model).
- **How it showed:** On 2 of 43 new sites whose radios' airtimes differed by up to 1.4 s, the third burst moved the whole map one row, by 290 m. It stayed there for seven hours, with narrow ellipses.
- **Cause:** A slow array misfitted the true layout at every burst, as if each were new evidence. A volley with lost reports could decide the matter alone.
  The rival also got the credit when its search merely found a better place for a burst.
- **Fix:** Each array may have a steady lag of its own, which is paid for once. The present layout may borrow the rival's places for the bursts, and no one burst counts for more
  than a fixed amount. See [innocent readings](../innocent-readings.md).
- **Test:** `tests/calibrate/estimator/test_innocent_readings.py::test_unequal_airtimes_do_not_make_a_right_survey_pass_for_a_slipped_one`.
