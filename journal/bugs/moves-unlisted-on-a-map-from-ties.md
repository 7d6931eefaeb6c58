# A map from ties followed a moved array, and told nobody

- **Found by:** An independent test of the page (by a model).
- **How it showed:** An array was moved 400 m. Changes, Problems and `status` said nothing, and its old tie was still "in use".
- **Cause:** The map from ties left `Calibration.changes` empty.
- **Fix:** `tied/moves.py` writes a change for each new station that is somewhere else, faces another way, or has yet to be found.
- **Open:** A move is a problem for a day after it was made. One that sounds show only later is in Changes, but never in Problems.
- **Test:** `tests/calibrate/test_tied_mending.py`
