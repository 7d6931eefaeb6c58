# The page kept a sound that had left its incident

- **Found by** an independent test of the clients (by a model).
- **How it showed.** It showed two gunshots, and the old ellipse, until it was reloaded.
- **Cause.** An incident's `cursor` falls when its newest event leaves, and the page dropped a summary with a lower one.
- **Fix.** A summary that the page has just asked for replaces the old. And the archive now notes each departure, whose line
  gives the cursor. Departures before the end of an upgrade are not noted, since nodes would then differ.
- **Test.** `tests/web/test_map_page_truth.py`: `test_an_incident_whose_newest_sound_leaves_is_shown_without_it`. `tests/web/test_reads_agree.py`:
  `test_an_incident_s_cursor_does_not_fall_when_its_newest_sound_leaves`.
