# A retraction went out under the id of the update before it

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** A receiver dropped it as a repeat and kept the ghost: 4 of 32 retractions.
- **Cause.** The incident was read in a thread, and numbered afterwards with the feed's end, which could include lines that
  the read had not seen.
- **Fix.** The incidents, the cursor and the epoch come from one snapshot of the archive.
- **Test.** `tests/connectors/test_tools_end_right.py`:
  `test_a_line_that_comes_while_an_incident_is_read_gets_a_higher_revision`.
