# A site whose arrays hung upside down lost its latitudes, and was told the wrong causes

- **Found by:** An independent test of quiet sites (by a model).
- **How it showed:** After five shots, lines had no latitude. The ties were set aside for dropped signs, swapped columns or left-handed axes, and none of those was so.
- **Cause:** An array that hangs upside down reverses its bearings. If most do, level ground gives the same reports as mirrored ties would. Keeping the latitudes could then put a shot on another continent.
- **Fix:** The message names this cause too. `calibration.left_handed` gives the latitudes back: among hills of 100 m, all 7 shots were then located, with no miss and a median semi-major of 23 m. With half or four fifths of the arrays upside down, all 21 shots were located without it.
- **Trap:** A stored map is known to be mirrored by the words of that message, so the older words are still recognised.
- **Tests:** The last two of `tests/calibrate/test_handedness.py`.
