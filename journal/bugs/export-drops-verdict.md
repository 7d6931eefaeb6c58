# The export of a running saw had no verdict or note

- **Found by** an independent test of the map page (by a model).
- **How it showed.** Both columns were empty once another sound had joined, and a later mark with no note emptied `note`.
- **Cause.** They came from the standing mark alone.
- **Fix.** `verdict` falls back on the newest one, unless that is `false`, and `note` is the newest that was written.
- **Test.** `tests/web/test_reads_agree.py`: `test_an_export_keeps_the_verdict_and_note_of_a_saw_that_goes_on`.
