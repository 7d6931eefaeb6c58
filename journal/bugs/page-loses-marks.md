# The page lost marks that it seemed to have saved

- **Found by** an independent test of the map page (by a model).
- **How it showed.** With the node paused the field emptied as on success, and leaving the page lost verdict and note. With it stopped, Confirmed was
  later stored as Seen. Signing out dropped a note.
- **Cause.** Unsent marks were only in the page's memory, and a failure gave back the note without its verdict.
- **Fix.** Each mark goes to the browser's storage first, with an idempotency key, and is sent until it is confirmed. A banner lasts as long.
- **Test.** `tests/web/test_map_page_truth.py`: `test_a_mark_that_is_not_confirmed_says_so_and_is_saved_once_by_the_next_page`. The next two cover
  signing out.
