# Without heartbeats, an outage of the whole site is not marked (open)

- **Found by:** The project's own records.
- **How it shows:** The map shows a deaf site as healthy. Its backlog is still located, and marked `delayed`.
- **Cause:** Only missed heartbeats and missed sounds count, and there are neither.
- **Tried:** Marking the site once it had been wholly silent for 15 s, and had missed 40 of the false reports that its
  arrays are known to make. That marked such an outage within 30 s, also across a restart, and left ceasing shots and
  fading birds alone. But it also marked `test_a_quiet_forest_is_not_an_outage`, whose forest falls silent all at once.
  The two inputs are the same, so no rule passes both, and nothing promises that a detector's false reports go on.
  The rule was taken out again. Heartbeats are the cure.
- **Not tried:** In an outage's first seconds, a sound that is located just over 2 s late may go unmarked.
- **Test:** `test_the_outage_of_a_whole_site_without_heartbeats_is_marked` in `tests/site/test_reachability.py`, which is
  expected to fail.
