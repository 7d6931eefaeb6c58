# Test sounds that were entered with no network were lost

- **Found by** an independent test of the operator's view (by a model).
- **How it showed.** Of three taps at three spots, only the last was stored, and its success cleared the warning.
- **Cause.** The form was the only place that held a sound, and each tap overwrote it.
- **Fix.** Each sound is kept in the browser's storage until the site confirms it, with a banner meanwhile. A refused
  one returns to the form.
- **Test.** `tests/web/test_map_page_crew_links.py`.
