# A report can be in two live events if its clock changes unannounced (partly open)

- **Found by:** The property test, `tests/site/test_any_order.py`, on seeds 5 and 10.
- **How it showed:** A sweep put reports into a second event, 25 to 156 s from the one that held them.
- **Cause:** The arbiter knows only the events within 20 s of a sound. The feed is read back when a change is listed, or
  the present is read anew. It is not when a row's span is redrawn, or when a rate is revised and read back over weeks.
- **Fix:** A sweep also recalls the events round each sound's first receipt. That covers every event that was prompt and
  rightly dated, as on seed 10.
- **Open:** An event of a backlog, or one that was misdated by over 20 s, is still missed. Seed 5 had two in 1,013 shots,
  after a step of all clocks that went unnoticed for months. An index from report to event would end it, but changes the
  archive. It was not tried.
- **Test:** `test_an_event_keeps_its_reports_when_a_new_row_reads_them_as_a_minute_earlier` in `tests/site/test_past.py`.
  Its late case is expected to fail.
