# The page said "Alarm on" and did not ring

- **Found by:** An independent test of the page in Chromium (by a model).
- **How it showed:** With Last night chosen, 14 shots gave no tone. Nor did shots that were fired after a reload with no network. Reading the code showed four more ways: an unticked kind, a second shot of a listed incident, a shot within 5 s of a ring, and sound that the phone had suspended.
- **Cause:** The alarm took its news from the list, so whatever kept a line out of the list silenced it.
- **Fix:** `news.js` has its own memory, which outlasts a reload. Whenever the page starts the feed afresh, it reads the gap from history. That adds two calls of about 200 events at most to each load. Two other designs were rejected without being built. A second feed would halve the tabs that fit in a browser's six connections, and replaying the feed has no bound after a long sleep.
- **Tests:** `tests/web/test_map_page_alarm.py`
