# 200,000 names with no place took the core to 2.6 GB

- **Found by** an independent test of the limits (by a model).
- **How it showed.** Each name sent two reports to a calibrated site. With the calibrator's 1.8 GB that is more than the 4 GB
  that a site of 800 arrays is given.
- **Cause.** Each locator kept a row of 5.7 kB for every array that the calibrator had heard of.
- **Fix.** Past 30,000 arrays with no place or clock, a locator numbers only those that have one. The core then took 0.7 GB.
  The calibrator still takes 1.8 GB at the limit. `replay` still refuses a recording of over 200,000 names, and says so.
- **Test.** `tests/locate/test_numbering.py`: `test_a_flood_of_names_with_no_place_takes_none_of_a_locator_s_memory`.
