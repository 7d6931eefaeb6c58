# A section's token got 503 from `/v1/marks` once over 256 incidents were marked

- **Found by** an independent test of the clients (by a model).
- **How it showed.** An idle node answered that too many reads were waiting, every time.
- **Cause.** The call began one read of the archive for each marked incident, all at once.
- **Fix.** It reads them 200 at a time, one read after another.
- **Test.** `test_it_gets_its_own_marks_however_many_incidents_have_one` in `tests/web/test_section_tokens.py`.
