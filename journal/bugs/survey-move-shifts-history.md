# A dated tie for a moved array dragged a survey's earlier sounds along

- **Found by:** An independent test of places and ties (by a model).
- **How it showed:** With four of 16 arrays moved 300 m, half of the earlier shots moved, by up to 197 m.
- **Cause:** The survey kept only each array's newest tie.
- **Fix:** Each dated tie that differs from the last begins a placement, with its own clocks. A sound from between the
  move and the arrival of its tie goes with the arrays that heard it. A map from sounds that first finds an array after
  such a move takes the survey's date for it.
- **Test:** `test_a_dated_tie_begins_a_new_placement_and_leaves_earlier_sounds_alone` and the three after it in
  `tests/calibrate/test_survey_map.py`.
