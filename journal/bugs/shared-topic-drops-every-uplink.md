# With a `$share` topic, every uplink was acknowledged and dropped

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** With `topic = "$share/forest/application/+/device/+/event/up"`, 0 of 50 uplinks were stored, and nothing was counted or
  logged. Release 0.5.0 stored all 50.
- **Cause.** The whole filter was matched against each message's topic, but a broker delivers under the plain topic. A message that did not match
  was dropped without a trace, as were those that the broker had kept for a former `topic`.
- **Fix.** The group is taken off `topic`, and the nodes share in their own groups, which survive a failure. The given group is used only if the
  broker allows nothing else. A message that does not match is counted, and its array is listed as a faulty device if it has reports.
  Each node records its filters in the log, and leaves former ones.
- **Tests.** `test_a_topic_that_names_a_group_stores_every_uplink` and `test_an_uplink_that_was_kept_for_a_former_topic_is_refused_by_name`.
