# The page kept a replaced revision, and counted one shot as two

- **Found by** an independent test of the clients (by a model).
- **How it showed.** It showed the sharper, withdrawn position.
- **Cause.** A revision within its incident did not put the summary in doubt, and counted as new if its time was later.
- **Fix.** Any revision of a summary's event does, and only an event that began after the summary is new.
- **Test.** `tests/web/test_map_page_truth.py`: `test_a_vaguer_revision_replaces_the_one_that_was_loaded`.
