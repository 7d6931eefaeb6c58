# After a withdrawal that reached back to the installation, saws were not located

- **Found by** an independent test of new fixes (by a model).
- **How it showed.** All 30 arrays were withheld, and a saw that ran for 90 s got no line.
- **Cause.** The [second attempt on places from withdrawn reports](r48-place-from-withdrawn-reports.md) withheld them until a
  bang bore them out. A saw is no bang.
- **Fix.** That attempt is undone.
- **Test.** `tests/cluster/test_unlearning.py`: `test_a_saw_is_located_after_a_withdrawal_that_reaches_back_to_the_installation`,
  which fails with that attempt put back. The test after it does the same for a lone shot.
