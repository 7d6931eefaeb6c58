# After a long outage, live alerts waited until fewer than 4,000 older ones were left

- **Found by** The model that ended the giving up of old alerts, as a cost of that.
- **How it showed.** By reading: at TAK's 1.5 to 25 alerts a second, a shot could wait for hours.
- **Cause.** The feed was read in order, and not at all while the queue was full.
- **Fix.** The feed's end is then read ahead, into 1,000 more places. Those debts are not stored, and the oldest are dropped, since the stored cursor has still to pass their lines. One that was tried is treated as doubtful when it is read again. A takeover may send those incidents again, under the same ids.
- **Test.** `test_a_live_alert_passes_a_backlog` and `test_a_long_backlog_is_all_sent_and_a_ghost_that_passed_it_is_retracted` in `tests/connectors/test_rangers_work_stands.py`.
