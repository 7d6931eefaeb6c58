# A shot whose reports came round a restart was never located

- **Found by:** An independent test of the core (by a model).
- **How it showed:** Its reports were acknowledged, and it had no event.
- **Cause:** A new core passes over the sounds from before its start, and owed the backfill only the reports of the next
  5 s. A gateway may hold them longer.
- **Fix:** Any report of a sound from before a speaker's start is owed, whenever it comes.
- **Test:** `test_a_shot_whose_reports_come_round_a_restart_is_located` in `tests/site/test_owed.py`.
