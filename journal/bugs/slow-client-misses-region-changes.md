# A client that was behind never heard that a region was degraded

- **Found by** an independent test of the API (by a model).
- **How it showed.** It saw `healthy` throughout an outage.
- **Cause.** Changes were written to live streams only.
- **Fix.** Every stream gets them. Past 128 KiB of changes between two batches, it gets their sum.
- **Test.** `tests/web/test_reads_agree.py`: `test_a_client_that_is_catching_up_hears_of_each_change_of_a_region`.
