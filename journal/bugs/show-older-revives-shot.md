# Show older brought back a shot that was retracted while it loaded

- **Found by** an independent test of the clients (by a model).
- **How it showed.** The shot stayed on the list of a Live page.
- **Cause.** Its retraction came before the page that held it, and found nothing to remove.
- **Fix.** The lines that come while an older page is on its way are applied again after it.
- **Test.** `tests/web/test_map_page_truth.py`:
  `test_an_older_page_that_was_on_its_way_does_not_bring_back_a_retracted_shot`.
