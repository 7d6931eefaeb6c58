# A boot number that was used again retracted past shots on a map from ties

- **Found by:** An independent test of clocks and reboots (by a model).
- **How it showed:** After arrays were reflashed, 1 of 20 earlier shots still stood, and none of 14 later ones was located.
- **Cause:** The new receipts joined the ended run of that number, whose own had been dropped, so its line was fitted to them alone.
- **Fix:** An ended run keeps its line. Receipts that disagree with it steadily begin a new run, as after a step.
- **Tests:** `tests/calibrate/test_tied_chance.py`
