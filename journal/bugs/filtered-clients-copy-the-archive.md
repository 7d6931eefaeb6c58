# Filtered clients that resumed from the archive took a node to 4 GB

- **Found by:** An independent test of the limits (by a model).
- **How it showed:** 4,000 clients of one filter took a node from 352 MB to over 4,000.
- **Cause:** Each was given its own copy of its lines of a page of the archive, and nothing bounded the sum.
- **Fix:** Clients of one filter share one copy. A page ends early if its filters' copies would pass 262,144 lines.
- **Test:** `test_clients_of_one_filter_hold_one_copy_of_the_archive_s_lines` and
  `test_many_wide_filters_get_short_pages_and_miss_nothing` in `tests/web/test_clients_that_are_behind.py`.
