# A takeover just after two frames joined lost the sounds between them

- **Found by:** An independent test of a record of clients' requests (by a model).
- **How it showed:** 6 of 47 were located, against 42 with no takeover.
- **Cause:** The epoch was committed at once, and what it made owed only with the next checkpoint.
- **Fix:** The checkpoint names the epoch that it is good to, and a new leader works out the debts of every later one
  (`site/backfill/invalidated.py`).
- **Test:** `test_sounds_between_two_frames_are_located_although_the_leader_changes_as_they_join` in
  `tests/site/test_owed.py`.
