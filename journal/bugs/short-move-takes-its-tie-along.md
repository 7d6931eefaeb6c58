# A short move of a young placement passed for a correction

- **Found by:** An independent test of places and ties (by a model).
- **How it showed:** A tied array was moved 22 m. Its tie went along and turned the map, and 35 to 67% of ellipses
  missed.
- **Cause:** Any change of under 25 m to a placement with under 60 observations was taken for its own error.
- **Fix:** A young placement too is corrected only if one place explains the reports on both sides of the change. That
  alone cured the script's seed and one of six new ones: in the others the move first passed for a step, which hid the
  earlier reports. So no placement is corrected soon after it has had a new clock, by a step or a reboot. Then eight new
  seeds had no miss, at 22 m and at 12 m, and at 22 m with a reboot.
- **Test:** `test_a_short_move_of_a_young_placement_is_a_move_and_no_correction` in `tests/calibrate/test_moves.py`.
