# A summary on its way brought a retracted shot back to the page

- **Found by** an independent test of the clients (by a model), by reading.
- **How it showed.** The test below shows it: the shot stayed listed.
- **Cause.** The answer was older than the retraction, and nothing had the page ask again.
- **Fix.** A revision that concerns the incident that is being asked for puts it in doubt again.
- **Test.** `tests/web/test_map_page_truth.py`: `test_a_summary_that_was_on_its_way_does_not_bring_back_a_retracted_shot`.
