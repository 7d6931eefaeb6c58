# Moves got no second look once the numbers of changes had begun again

- **Found by** an independent test of the core (by a model), in reading the code.
- **How it showed.** Only in the test. On a surveyed site, the shots that a moved or turned array had spoiled would not have
  been solved again.
- **Cause.** The leader kept the highest number of a change for ever. A survey's map lists none, so a calibrator that
  restarts on it counts from 1.
- **Fix.** The leader keeps the highest number of the newest epoch.
- **Test.** `tests/site/test_past.py`: `test_a_move_is_owed_a_second_look_though_the_numbers_of_changes_have_begun_again`.
