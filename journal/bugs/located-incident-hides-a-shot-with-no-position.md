# A shot with no position vanished into the located incident that it joined

- **Found by** an independent test of the page's fixes (by a model).
- **How it showed.** On a scripted node, such a shot rang the alarm, but nothing was listed if its incident had been
  marked False, or was last located before the chosen span. Otherwise the row gave every shot the located one's place.
- **Cause.** These shots had lost their own rows when they became part of incidents. But an incident's `joined_cursor`
  and its last time came from its located sounds alone.
- **Fix.** Every sound that joins an incident now outlasts an earlier False. The page counts such a sound's time, draws
  its area, and says "not all located".
- **Test.** `test_a_shot_with_no_position_is_not_hidden_by_the_located_incident_that_it_joins` and the test after it, in
  `tests/web/test_map_page_poor_links.py`.
