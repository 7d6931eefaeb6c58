# Clock steps in a quiet forest misdate shots

- **Found by** the project's test of troubles in any order.
- **How it showed.** 12 of seeds 0 to 39 failed at 83e11cd, each with a step or a restart with the same boot number. Two
  misdated hundreds of shots. The suite runs seeds 0 and 3, which were chosen because they pass.
- **Cause.** A step with few sounds round it is dated wrongly, or is taken for a shift of the site's time, which moves the
  past too.
- **Fix.** None yet. An attempt that mends such a lag as a step left 8 of 40 failing, two of which had passed before it. It
  is not shipped.
- **Test.** `tests/site/test_any_order.py`: `test_shots_keep_their_times_through_steps_in_a_quiet_forest`, expected to fail.
