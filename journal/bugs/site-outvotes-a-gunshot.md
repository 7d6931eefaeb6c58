# A loud shot that under half of the arrays named alerted nobody

- **Found by** an independent test of the way from real clips to alerts (by a model).
- **How it showed.** Of 68 real shots, 22 were located as `other`, with levels of 123 to 131 dB at the source.
- **Cause.** The locator took the commonest label, and the estimator asked for one in three. Neither used the level, which is the one thing that an array cannot know.
- **Fix.** One rule weighs labels, level, ranges and bearings for every solver: see [the design](../deciding-a-sounds-kind.md).
- **Tests.** `tests/site/test_kinds.py`.
