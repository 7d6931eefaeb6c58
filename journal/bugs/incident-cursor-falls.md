# The page kept a sound that had left its incident

- **Found by** an independent test of the clients (by a model).
- **How it showed.** It showed two gunshots, and the old ellipse, until it was reloaded.
- **Cause.** An incident's `cursor` falls when its newest event leaves, and the page dropped a summary with a lower one.
- **Fix.** A summary that the page has just asked for replaces the old. The cursor still falls: making it rise would need an
  index of departures, which the history of earlier releases lacks.
- **Test.** `tests/web/test_map_page_truth.py`: `test_an_incident_whose_newest_sound_leaves_is_shown_without_it`.
