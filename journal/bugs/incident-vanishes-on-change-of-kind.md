# An incident vanished with its marks when its event changed kind

- **Found by** an independent test of the API (by a model).
- **How it showed.** The incident answered 404, and its note was in no export. It befell 3% of incidents in plain use.
- **Cause.** The index keeps only each event's newest incident, and marks were read under one id. A merge, or a sound that was located anew, left them
  behind too.
- **Fix.** An incident's id is the cursor of the line that named it, so it can always be read, as `retracted`. `store/succession.py` follows an ended
  incident's sounds, and their new incident lists its marks. They never stand there: a twin marked false would hide the real shot.
- **Test.** `tests/web/test_reads_agree.py`: `test_an_incident_whose_only_event_changes_kind_stays_and_its_marks_follow_the_sound`. The next two cover
  merges and sounds located anew.
