# A False covered a shot that had reached the page but was not drawn yet

- **Found by** an independent test of new fixes (by a model).
- **How it showed.** A second shot joined in the half second before the tap. The page said "Sounds 1", and the mark hid both. Release 0.4.0 did the
  same.
- **Cause.** The mark took its cursor from the page's store, which the feed moves at once, while the page is drawn twice a second.
- **Fix.** A mark takes the cursor and the rival verdicts that were last drawn.
- **Test.** `test_a_verdict_does_not_cover_a_shot_that_has_come_but_is_not_drawn_yet` in `tests/web/test_map_page_truth.py`.
