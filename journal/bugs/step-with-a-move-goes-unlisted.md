# A step that came with a move was listed only if the move was found slowly

- **Found by** the project's own test, after changes to the repair of clocks.
- **How it showed.** A moved array's calibration line lacked its step of 1.3 s.
- **Cause.** Only a receipt clock recorded such a step. An audit that finds the new place at once needs none.
- **Fix.** The first clock at a new place records it too (`repair/amend.py`).
- **Test.** `test_a_move_a_turn_a_step_and_a_reboot_are_named_and_outlast_a_restart` in `tests/calibrate/test_changes.py`.
