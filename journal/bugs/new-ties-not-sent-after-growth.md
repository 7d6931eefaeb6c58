# New ties that moved only arrays which joined later were not sent

- **Found by:** An independent test of the connectors (by a model).
- **How it showed:** The tools stayed 45 m out, under the title "within 34 m".
- **Cause:** Only placements that the tool's epoch had were compared, and that epoch advances only when something has
  moved.
- **Fix:** A placement that came later is compared with the first epoch that has it. After 16 such epochs the map counts
  as moved, so that callers ask from a newer one.
- **Test:** `test_new_ties_that_move_only_arrays_which_joined_later_are_a_restatement` in
  `tests/web/test_restated_history.py`.
