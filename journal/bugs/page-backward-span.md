# From after Until showed and exported the old span

- **Found by** an independent test of the map page (by a model).
- **How it showed.** The refusal passed after 8 s, and the old list stayed.
- **Cause.** The span changed only when a load succeeded.
- **Fix.** The page refuses it, and hides the list and the export meanwhile.
- **Test.** `tests/web/test_map_page_truth.py`: `test_times_that_run_backward_are_refused`.
