# A second shot's alert had the opening's revision

- **Found by** an independent check of clients' requests under faults (by a model).
- **How it showed.** With no fault, a tool that keeps the highest revision kept one shot of two, in 2 of 30 incidents.
- **Cause.** The incident was read in a thread, and numbered afterwards with the feed's end, which could include lines that
  the read had not seen.
- **Fix.** The incidents, the cursor and the epoch come from one snapshot of the archive.
- **Test.** `tests/connectors/test_tools_end_right.py`:
  `test_a_line_that_comes_while_an_incident_is_read_gets_a_higher_revision`.
