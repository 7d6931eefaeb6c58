# The end of an HTTP/1.0 export could be cut off unseen

- **Found by** an independent test of the clients (by a model), by reading.
- **How it showed.** It was not seen on a real node.
- **Cause.** The connection stopped resetting on close while its last bytes were still in the process.
- **Fix.** It does so only once the kernel has them.
- **Test.** `tests/web/test_reads_agree.py`: `test_an_export_by_http_1_0_stays_cut_off_until_the_kernel_has_all_of_it`.
