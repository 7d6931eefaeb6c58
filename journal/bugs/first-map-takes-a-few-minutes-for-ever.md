# A site that could make no map said that it takes a few minutes

- **Found by** an independent test of the operator's view (by a model).
- **How it showed.** After 29 minutes of noise, or of whole-second times, the words had not changed.
- **Cause.** They depended on the rate of reports alone.
- **Fix.** After a quarter of an hour they say how long it has been, and what to check. The site lists a problem too.
- **Test.** `test_a_first_map_that_is_overdue_is_not_said_to_take_a_few_minutes` in `tests/site/test_needs.py`, and
  `tests/web/test_problems_of_a_new_site.py`.
