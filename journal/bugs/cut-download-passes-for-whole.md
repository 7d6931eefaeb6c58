# A cut export passed for whole by HTTP/1.0

- **Found by** an independent test of the API (by a model).
- **How it showed.** A fifth of the reports came with status 200 and an orderly end.
- **Cause.** With no chunks, the body ends when the connection closes.
- **Fix.** Until the last piece is written, any close is a reset, even that of a killed node.
- **Test.** `tests/web/test_reads_agree.py`: `test_an_export_that_is_cut_off_does_not_pass_for_whole_by_http_1_0`.
