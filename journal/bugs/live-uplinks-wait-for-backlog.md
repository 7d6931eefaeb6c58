# One old frame made a radio server's live uplinks wait

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** While other gateways drained backlogs, 12 of 80 live uplinks were not stored within 0.5 s.
- **Cause.** A sender's first tries shared one queue, whose batch waited for the look-up of its old reports.
- **Fix.** Old frames have a queue of their own.
- **Test.** `tests/connectors/test_hold.py`: `test_a_live_uplink_does_not_wait_for_an_old_one`.
