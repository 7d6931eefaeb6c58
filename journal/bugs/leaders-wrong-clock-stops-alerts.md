# The leader's wrong clock stopped all alerts

- **Found by** an independent test of disks and clocks (by a model).
- **How it showed.** With its machine five hours behind, receivers refused every webhook as too old, and TAK markers were
  stale on arrival.
- **Cause.** The tools read the machine's clock.
- **Fix.** An alert carries the service's time. A `Retry-After` date is read against the answer's own `Date`.
- **Test.** `tests/connectors/test_tools_end_right.py`: `test_alerts_are_dated_by_the_service_and_not_by_the_machine`.
