# A tap acted on what the ranger had not seen

- **Found by:** An independent test of the page in Chromium (by a model).
- **How it showed:** A double tap sent or discarded a second waiting mark, or stored Confirmed twice. False during "Loading…" covered no sound.
- **Cause:** Only the change between list and details was guarded, and verdicts could be tapped before there was a cursor.
- **Fix:** `taps.js` covers every tapped button for 0.7 s, so a new button needs no guard of its own. Verdicts and waiting marks also take no taps just after they move or change. Verdicts are disabled until the incident is shown, and for an id that the site does not know.
- **Tests:** `tests/web/test_map_page_verdicts.py`
