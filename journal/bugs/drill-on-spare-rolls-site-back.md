# A spare with a trial restore took the site down

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** At the next restart a sound replica set its history aside.
- **Cause:** Any replica's later generation won.
- **Fix:** A later generation wins only with the operator's word, which ends once it has been in service, or with a
  majority.
- **Test:** `test_a_history_gives_way_only_to_an_operators_word_or_to_a_majority` in `tests/cluster/test_rejoin.py`.
