# The next page of incidents held up every search after many revisions

- **Found by** an independent test of the clients (by a model).
- **How it showed.** After a withdrawal had retracted 3,500 events, a client's next page took many seconds, and other
  viewers' searches waited.
- **Cause.** The rows that are [pinned](../pinned-pages.md) for a page were a JSON list, which was read through for each row
  found.
- **Fix.** They go into a temporary table with an index.
- **Test.** `tests/web/test_reads_agree.py`:
  `test_the_work_of_a_next_page_grows_only_in_step_with_the_revisions_since_the_first`, which counts SQLite's steps.
