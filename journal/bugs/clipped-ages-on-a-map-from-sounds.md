# A map from sounds misdated held reports that stated their ages

- **Found by** a reading of the code (by a model), after the same fault had been fixed for maps from ties.
- **How it showed.** Arrays rebooted in an outage, and then sent their queues with ages. If any other array had delivered live meanwhile, a queued shot was read as if it had just been fired.
- **Cause.** Receipts must not fall, so an age took a report back only as far as the site's last delivery. The leads, from which lost clocks are found, ignored the rest.
- **Fix.** Each array's lead takes the whole age (`clocks/receipts/receipt_offsets.py`). The watch for steps still sees such reports as a backlog, as it does those with no age.
- **Test.** `tests/calibrate/test_held_reports.py`.
