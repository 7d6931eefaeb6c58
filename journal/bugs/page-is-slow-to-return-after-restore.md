# After a restore, an open page gave up its own reload

- **Found by:** An independent test of the page in Chromium (by a model).
- **How it showed:** On a slow link, a new gunshot came up to 40 s late. The page said "Not live" meanwhile.
- **Cause:** The old feed was refused with 410 again and again. Each time it turned to the next node, which gives up every call that is waiting, and so those of the reload.
- **Fix:** A 410 is a sound node's answer, so the page stays with that node.
- **Test:** `test_a_feed_whose_cursor_has_expired_gives_up_none_of_the_page_s_other_calls`.
