# The page said "Not found" of a sound that had proved to be in another section

- **Found by** a review of the tests (by a model), which delayed the answers to the browser at random.
- **How it showed.** A ranger opened a shot just as it was revised into another section, and was told to check the address.
- **Cause.** The incident's summary was still on its way. It replaced what the feed had said, so the next refusal had no known reason.
- **Fix.** The page remembers that word of the feed until a line brings the incident back.
- **Test.** `test_a_late_summary_does_not_make_a_sound_of_another_section_unknown` in `tests/web/test_map_page_keeping.py`.
