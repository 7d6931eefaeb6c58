# On an upgraded site, clearing the ties and putting them back made deleted events again

- **Found by** An independent test of the clients and connectors (by a model).
- **How it showed.** 7 to 9 of 10 deleted events came back, and 10 of 10 titles were replaced.
- **Cause.** What an earlier release might have passed over counted as unsent for ever.
- **Fix.** It counts only until the first correction has been through it, which records what is still unsent (`upgrade_reviewed`).
- **Test.** `test_what_was_never_sent_for_want_of_ties_is_opened_once` in `tests/connectors/test_earlier_releases.py`.
