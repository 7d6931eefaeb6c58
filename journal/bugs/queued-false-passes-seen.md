# A False that waited hid a confirmed shot if somebody had since tapped Seen

- **Found by** an independent test of the clients (by a model).
- **How it showed.** It was sent unasked, and the shot left every ranger's list.
- **Cause.** The page looked only at the standing mark, and let Seen pass.
- **Fix.** It looks at the newest mark that is not Seen.
- **Test.** `tests/web/test_map_page_truth.py`:
  `test_a_verdict_that_waited_does_not_overrule_one_that_another_has_since_seen`.
