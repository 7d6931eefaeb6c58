# An SMS alert that landed after its retraction stood for good

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** A gateway stalled on an alert for 20 s. The phone got the retraction, and then the alert.
- **Cause.** Only EarthRanger and TAK were sent an incident again after a write in doubt.
- **Fix.** If an unanswered message said something else, the present one is repeated after one and five minutes. A message that lands later still is
  the last.
- **Tests.** `test_an_alert_that_lands_after_its_retraction_is_retracted_again` and `test_slow_failing_and_late_tools_end_with_the_truth`.

**Since 0.7.0.** The repeats now go on for twelve hours, which is longer than Twilio queues a message.
