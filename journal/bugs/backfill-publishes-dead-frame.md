# The backfill published a line in a frame that had been merged away

- **Found by:** An independent test of the core (by a model).
- **How it showed:** A line came in a later epoch than its frame's last.
- **Cause:** The frames were checked when a job ended, but its sounds are offered over many steps.
- **Fix:** They are checked before each sound, and the rest of the reports are owed again.
- **Test:** `test_the_backfill_publishes_nothing_in_a_frame_that_has_gone` in `tests/site/test_past.py`.
