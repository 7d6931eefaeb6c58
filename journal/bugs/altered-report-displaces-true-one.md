# A report that a token alters and brings first displaces the true one (open)

- **Found by** The model that made reports outlast one token's withdrawal.
- **How it showed.** A token brings a report with another direction, and then an honest one brings the true report. After the first is withdrawn, neither counts.
- **Cause.** A report's identity is its array, boot, `seq` and time, and only the first of each identity is stored.
- **Fix.** None was built. Storing both at once would give the locators two reports of one sound from one array whenever two gateways merely round differently. The true one must be kept aside, enter under a new id at the withdrawal, and leave again if that is cancelled. That needs a new table and a new record of the log.
- **Test.** `test_the_true_report_takes_the_place_of_one_that_was_altered` in `tests/cluster/test_copies.py` is expected to fail.
