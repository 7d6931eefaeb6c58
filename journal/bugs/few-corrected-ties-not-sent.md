# Corrected ties that moved four arrays or fewer were not sent to rangers' tools

- **Found by:** An independent test of the connectors (by a model).
- **How it showed:** History moved a shot, and the tools kept the old place.
- **Cause:** A map counted as moved only if five placements had.
- **Fix:** With fewer, the motion that restating would give is worked out round each. A lone array that its neighbours
  outvote still sends nothing.
- **Test:** `test_a_few_corrected_ties_are_a_restatement_if_they_move_a_sound` in `tests/web/test_restated_history.py`.
