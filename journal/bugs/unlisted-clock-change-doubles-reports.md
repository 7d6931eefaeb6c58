# A report could be in two live events if its clock changed unannounced

- **Found by:** The property test, `tests/site/test_any_order.py`, on seeds 5, 9 and 10.
- **How it showed:** A sweep put reports into a second event, 25 to 183 s from the one that held them.
- **Cause:** The arbiter knows only the events within 20 s of a sound. The feed was read back when a change was listed, or
  the present was read anew. It was not when a row's span was redrawn. And a vague clock's error, which can be minutes,
  excused an event from the read-back.
- **Fix:** Each epoch's rows are set against the last's. Wherever a row has gained reports that another read otherwise, they
  are owed again and the feed is read back, listed or not (`site/backfill/invalidated.py`). A clock's error excuses at most 5 s, and the
  read-back uses the clocks of the event's own time. A sweep also recalls the events round each sound's first receipt.
  An index from report to event would make this true by construction, but changes the archive, and was not built.
- **Test:** `test_an_event_keeps_its_reports_when_a_new_row_reads_them_as_a_minute_earlier` in `tests/site/test_past.py`.
  The property test checks the rule on every line.
