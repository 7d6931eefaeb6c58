# Removed nodes kept their share of a broker's uplinks

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** After six nodes became four, 80 of 120 uplinks at QoS 1 were stored. Every node said that it was connected.
- **Cause.** A node's session never expires, and only that node took it out of its group. Renaming a node or a broker's table stranded what
  its old session held in the same way.
- **Fix.** It has two parts. A group's name now ends with a digest of the nodes' names, so no group has a member that the settings lack, even one
  that the log never knew. And one node connects as each absent one, leaves its groups, stores what was kept, and then ends the session.
  That begins 10 s after a sharing node falls silent, so it needs no restart, and a failed node soon stops swallowing uplinks at QoS 0.
- **Rejected.** A clean start as the absent node would discard the uplinks that only its session has. So would an expiry.
- **Tests.** `tests/connectors/test_brokers_keep_nothing_back.py`.
