# A page that was behind the feed said Live

- **Found by** an independent test of the clients (by a model).
- **How it showed.** On a thin link a new shot came 40 s late, with no banner.
- **Cause.** Any bytes counted as live.
- **Fix.** The page is live only while its newest line, or a keep-alive at the feed's end, is under 5 s old. From 30 s behind it loads history again.
- **Test.** `tests/web/test_map_page_truth.py`: `test_a_page_that_is_being_sent_old_lines_does_not_say_live`.
