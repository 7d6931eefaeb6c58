# A slow backlog after a reboot destroyed the old boot's clock

- **Found by** an independent test of clocks and outages (by a model).
- **How it showed.** Rebooted arrays sent a report of their former boot every 5 s. Half of the outage's shots were never
  located, 15 to 20 events stood where no shot was, and 49 reboots were listed as about 140.
- **Cause.** Eight reports of a lower boot in a row passed for a reset counter. The old boot's open row was then taken for a
  stand-in, and overwritten from the backlog's receipts.
- **Fix.** `clocks/receipts/boots.py`: a lower boot is a reboot only if it goes on alone and live, and never if an ended clock shows it
  to be from the end of its run. A stand-in is marked as one.
- **Test.** `tests/calibrate/test_clock_runs.py`: `test_a_slow_backlog_of_the_former_boot_is_no_reboot_and_keeps_its_clock`.
