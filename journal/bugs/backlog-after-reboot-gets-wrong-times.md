# Shots that rebooted arrays delivered late kept the time of their delivery

- **Found by** an independent test of disks and machine clocks (by a model).
- **How it showed.** Eight shots from a 60 s outage were dated 43 to 54 s late, for good.
- **Cause.** The stand-in was read from the backlog's newest report. Heartbeats were not consulted, and nothing was read
  again when the true clock came.
- **Fix.** Stand-ins come from live deliveries, heartbeats included, and are marked `rough`, so the backfill reads their
  reports again.
- **Test.** `tests/calibrate/test_live_clocks.py`: `test_no_epoch_misreads_the_backlog_of_a_boot_that_began_in_an_outage`,
  and `test_a_clock_from_receipts_is_rough_and_one_from_sounds_is_not`.
