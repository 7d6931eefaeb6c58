# A standby that had been paused published a `delayed` line in a healthy region

- **Found by** an independent test of the cluster (by a model), which saw one such line stay open for 205 s after a takeover. That run was not repeated; the cause was found by reading, and shown in a test.
- **Cause.** A core that wakes from a pause has heard nobody, takes that for an outage, and keeps pairs of reports as `delayed` tracks. If it then came to lead, they were published.
- **Fix.** A pair opens an event only in a region that the leader holds to be degraded.
- **Cost.** A pair from a crew that notices an outage up to a second before the leader gets no `delayed` line. Its sound is still located when the other reports come.
- **Test.** `test_a_standby_that_took_its_own_pause_for_an_outage_publishes_no_pair_when_it_leads` in `tests/site/test_owed.py`.
