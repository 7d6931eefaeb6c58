# New ties brought a tool only the newest 1,000 events of its sections

- **Found by:** An independent test of suspected faults (by a model).
- **How it showed:** After ties that were 20 km out had been corrected, a webhook never got 271 of 1,208 incidents.
- **Cause:** The search for such sounds read one page, and only of the last day.
- **Fix:** It reads all history, a page at a time beside the sending. The tool's place records that a search is under
  way, so that the next leader begins it again.
- **Test:** `test_new_ties_bring_a_tool_every_sound_that_is_now_in_its_section` in
  `tests/connectors/test_falling_behind.py`.
