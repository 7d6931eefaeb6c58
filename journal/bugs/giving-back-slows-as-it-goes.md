# Giving a long history back grew slower with every record

- **Found by** an independent test of giving back (by a model), before the release.
- **How it showed.** After 4 million given-back reports, each further record cost every node 28 ms, and 14 ms more for each
  withdrawal. That was measured on `FirstReceipts` alone. With 100 gateways, each parcel made about 100 records.
- **Cause.** Each record copied all runs of first receipts and judged them all again. Each token's reports went in a record of
  their own, which left a setting, and each parcel read all settings from the archive.
- **Fix.** The runs grow in place, and only new ones are judged, so such a record costs 0.5 ms. A parcel's tokens share
  records, and only the senders' settings are read. 24,000 reports of 100 tokens went back in 4.6 s instead of 17 s, in one run
  each on a busy machine.
- **Tests.** `cluster/test_given_tokens.py::test_the_reports_of_many_tokens_do_not_each_leave_a_setting` and
  `store/test_first_receipts.py`.
