# A quick backlog after a reboot gave wrong clocks, doubled shots and false steps

- **Found by** an independent test of clocks and outages (by a model).
- **How it showed.** Up to half the shots between a reboot and the radio's return stood twice, up to 9 s late, and up to 43
  steps were listed that never happened.
- **Cause.** A district's draft clocks took each array's promptest report for a live one. Arrays whose last shot was the same
  were out alike, so their sounds agreed, and the clocks passed for true.
- **Fix.** Drafts are made only from live deliveries, heartbeats included. A backlog no longer uses up the 60 reports in
  which a district is tried.
- **Test.** `tests/calibrate/test_live_clocks.py`: `test_no_epoch_misreads_the_backlog_of_a_boot_that_began_in_an_outage`, at
  50 reports a second.
