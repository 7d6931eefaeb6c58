# A feed that was catching up was never told of a new mark

- **Found by** an independent test of earlier leads (by a model).
- **How it showed.** A client resumed 700 lines behind on a slow link, and a ranger marked an incident meanwhile. No `marks` event came.
- **Cause.** The hub kept one revision of the marks for all streams, and told only those that were live.
- **Fix.** Each stream keeps its own.
- **Test.** `test_a_feed_that_was_catching_up_hears_of_the_marks_that_it_missed` in `tests/web/test_section_tokens.py`.
