# A `bbox` search dropped a sound whose frame had strayed and come back

- **Found by:** A reading of the code (by a model).
- **How it showed:** A frame went 135 m out in steps too small to rename it, and returned between two sampled epochs. A
  sound from then was in no box.
- **Cause:** The index was sifted with a fixed 75 m of slack.
- **Fix:** Each epoch records how far each frame has ever been from where it began, and the slack follows that. Epochs
  that 0.4.0 stored have no such record, and keep the 75 m.
- **Test:** `test_a_box_finds_a_sound_whose_frame_strayed_far_and_came_back` in `tests/web/test_restated_history.py`,
  and `test_an_epoch_records_how_far_its_frame_has_ever_strayed_under_one_name` in `tests/calibrate/test_places.py`.
