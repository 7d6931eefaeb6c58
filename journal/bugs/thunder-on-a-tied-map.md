# Thunder got lines on a tied map once some arrays had headings (partly fixed)

- **Found by** `bench.quiet_conditions`.
- **How it showed.** In eight worlds each, `thunder` had 5 lines that missed and 9 false alerts, and `drifting-storm` had 22 and 9. Some were fitted a kilometre up.
- **Cause.** The tests for thunder ended when a fix no longer rested on vague times, so the backfill published old claps as headings were learned.
  A far front also got its first line before it had reached the arrays that would give it away.
- **Fix.** In `locate/associate/coincidences.py`, no fix on a quiet site may come from overhead, by its directions or by its fit. Nor may it have hearers beyond
  earshot while it lacks the near ones, amid a noise. A vague track that is no plain shot, or that misfits the ties, waits until it has been heard out, which takes a second or two more.
- **Result.** `thunder` had 1 miss and 7 false alerts, and `drifting-storm` 5 and 5, with every shot located. These figures include the rule below.
- **New seeds.** Without that rule, six fresh worlds of `drifting-storm` had 1 miss and 1 false alert, against 10 and 3. One of 104 shots had only a `delayed` line, against none.
- **Tried, and undone.** A fix with mixed labels was vetoed if the far arrays pointed at it. An independent test (by a model) then lost 11 of 18 loud shots.
- **Open.** Lightning that strikes among the arrays is a real bang, and alerts if detectors call it a shot. A far clap that they agree on can still get a line that misses it.
- **Tests.** `test_the_storm_of_a_new_site_gets_no_line` in `tests/site/test_quiet_conditions.py`, one of whose cases is expected to fail, and the loud shot in `tests/locate/test_coincidences.py`.

## Flat arrays on a busy site

Nine worlds of `sky` with `flat`, of 150 arrays each, had one thunder line that missed, and it was not its event's last. The others held their strokes.
We held back every young track of three reports with log odds under 12, for five minutes after any front. That removed the miss. But in three worlds
0.06 to 0.13% more sounds came late, which took one of them under the promised 99%, so it was not kept.
That, and a stroke that is called a shot, are tested in `tests/locate/test_doubted_thunder.py`.

**Since.** The lines that remain say `may_be: thunder`. See [what else a line may be](../what-else-a-line-may-be.md).
