# A reboot in a radio outage published shots that never happened

- **Found by** an independent test of clocks and outages (by a model).
- **How it showed.** Arrays rebooted early in a ten-minute outage. 42 to 63 events stood where and when no shot was, and none
  of the outage's 290 shots was located.
- **Cause.** A stand-in clock was read from receipts while the backlog drained, so it was out by the backlog's age, with the
  radio's sigma.
- **Fix.** `clocks/receipts/receipt_offsets.py` says which deliveries are live, and only those give a stand-in. A stand-in is marked `rough`, and
  is voided if a report comes before its sound. All 274 shots of the first seed now stand rightly.
- **Test.** `tests/calibrate/test_live_clocks.py`: `test_no_epoch_misreads_the_backlog_of_a_boot_that_began_in_an_outage`;
  `tests/calibrate/test_leads.py`.
