# Well regions of a site of several parts were marked as overloaded

- **Found by** the project's check under faults, which had regions wrongly `degraded` for 20.5% of the time on a busy machine. Its record was not kept.
- **Cause.** A core marked its regions for 30 s after any skip, even one that it made as a standby. A standby skips when it falls behind, and may take over soon after.
  How much of the 20.5% that made is not known.
- **Fix.** Only a leader's skip counts.
- **Test.** `test_a_standby_that_has_lately_skipped_reports_degrades_no_region_when_it_takes_over` in `tests/site/test_handover.py`.

## What is left is true

Before the fix, `bench.promises.local --arrays 1000 --small --even` was run with five faults, at a load of up to 80 on 23 cores. Regions were degraded for 2.35% of the time, while
0.15% of ellipses missed and recall was 99.99%. All of it was `overloaded`: four regions for 30 s each, just after three parts had been taken over 12 s after a node was killed.
The score excuses only outages, weather and steps, so it counts such a mark as wrong.

We guessed that 30 s was too long, and tried ending the mark as soon as the backfill had paid the gap. But the skipped sounds came only after 23 s, and the last debt
later than 30 s. So that gained nothing, and was left out.
