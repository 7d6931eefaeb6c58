# Retired arrays kept `SoundfixArraysOutOfUse` firing

- **Found by** an independent test of the operator's tools (by a model).
- **How it showed.** With 20 arrays calibrated and five retired, the rule's share was 0.8, for good.
- **Cause.** It divided by every name that had ever reported, while retired and lapsed names are in no state.
- **Fix.** It divides by the sum of the states.
- **Test.** `tests/web/test_senders.py`: `test_the_alert_on_arrays_out_of_use_counts_no_retired_one`. It adds up a node's own
  series for the rule's divisor, and does not run Prometheus.
