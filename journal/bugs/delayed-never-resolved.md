# A restart forgot the `delayed` lines

- **Found by:** An independent test of a record of clients' requests (by a model).
- **How it showed:** Such a line was still open 120 s after its region was healthy again.
- **Cause:** They were noted in a checkpoint that could be 10 s behind the lines.
- **Fix:** The checkpoint holds a cursor before which none is open, and a new leader reads the feed back to it.
- **Test:** `test_a_delayed_line_is_settled_soon_after_its_outage` in `tests/site/test_owed.py`.
