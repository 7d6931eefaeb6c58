# GPX was refused once a tied site's arrays were retired

- **Found by** an independent test of the API (by a model).
- **How it showed.** The export said that the map was not tied.
- **Cause.** It asked the regions, which cease with their arrays.
- **Fix.** It asks the epoch in force.
- **Test.** `tests/web/test_reads_agree.py`: `test_history_is_exported_as_gpx_once_no_region_is_left`.
