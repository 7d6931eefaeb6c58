# The form for ties replaced, undid or overwrote the wrong thing

- **Found by** an independent test of the operator's view (by a model).
- **How it showed.** A tie with a dropped minus sign replaced the right one. After a lost answer, Undo took back the
  change before. A late fix of the phone overwrote typed coordinates.
- **Cause.** A slip was taken for a correction in both directions. Only answers added to what Undo knew. The fix was
  written whenever it came.
- **Fix.** A correction that drops a sign which most ties have is refused. After a lost answer the page takes the change
  from `to_undo`. A fix is written only if nothing was typed meanwhile.
- **Test.** `tests/web/test_map_page_crew_links.py`.
