# One report each of three shots makes a line (partly open)

- **Found by** `python -m bench.any_order`, seeds 7100 to 7199: 14 first lines, or about one in 7,000.
- **Cause.** A track's odds are taken against chance reports. Of 30 such lines in long spells at the peak rate, 28 had a member whose own shot had already given another report,
  and most had a member that pointed far away. The odds allow 3% of directions to be wild, and those worlds have none.
- **Fix.** `rivals.py` takes both doubts off a young track's odds, and the line waits if too little is left. [The method](../../docs/internals/locating.md#finding-a-sound) has the rule.
- **Tests.** `tests/locate/test_rivals.py`. The test that allows no such line at all is expected to fail.

| The locator alone, on the true map | Before | After |
|---|---|---|
| Chance triples in two spells of 108,000 shots each | 30 | 1 |
| The same in a third spell, run once the rule was fixed | | 2 |
| Shots within 2 s in the first two spells | 99.999% | 99.998% |
| Chance triples in 3,000 bursts of three shots | 123 | 15 |
| Ghosts and twins on an uneven park | 0.066%, 0.36% | 0.044%, 0.28% |
| Sounds that wait over 30 ms on `churn` 61001 | 1.11% | 1.19% |

Recall did not change in any of them.

## What was tried

| Option | Result |
|---|---|
| Only tracks of three, for 0.45 s, with pairs whose other report points astray and the rarity counted once | Lines of no one shot fell from 10 to 3 in the first spell. One of the three had gathered a fourth report. |
| Tracks of four too, for 0.9 s, with any pair and the rarity counted twice | They fell to 1, which has two reports each of two shots. |
| The rarity counted three times | Kept. Seed 7300 had a triple at log odds 8.0, with a bearing 82° out and a doubt of 5.5. |
| Other tracks that a member fits count as rivals too | Dropped. The ghosts of `crowds` 3 went only from 0.93% to 0.92%. |
| Three log odds against any member that is astray, on every site | Dropped. Those ghosts went from 0.92% to 0.89%, and 0.35% more sounds waited. |
| This rule in place of a busy district's wait | Dropped. Those ghosts were 0.87%, against 0.60% with the wait. |
| Fitting every pair whose directions agree | It added 30% to 70% to the locator's time. With rough odds first, the cost was 8% to 16% in single runs on a busy machine. |

## What is left

With the calibrator and troubles, fresh seeds 7400 to 7499 still have four (7421, 7424, 7433 and 7468), which were not traced.
On the true map, about one first line in 100,000 is still a chance triple. In two of the three that we saw, each report was its shot's first and every bearing was within 8°, so nothing that had arrived told it from a true sound.
All three had log odds of 3 to 4.1. One true sound in a hundred has under 5, so holding all such lines would set the p99 wait of every site. That was not built.

[Lines of two shots](lines-of-two-shots.md) are about as common, and this rule does not stop them: they are revisions, or have log odds over 20.

## Holding weak lines of three reports

This was then built and measured on the true map, with seed 54101 and 100 arrays. Recall stayed within 0.05%, and no final ellipses grew.

| Held under these log odds, for so long | Triples in 3,000 bursts | Ghosts on `islands` | in `crowds` | The p99 wait on `fernmoor`, both generators |
|---|---|---|---|---|
| Not held | 15 | 0.24% | 0.65% | 0 and 127 ms |
| 8, for 0.12 s | 14 | 0.19% | 0.65% | 120 and 131 ms |
| 14, for 0.96 s | 4 | 0.14% | 0.55% | 480 and 610 ms |

A short hold does next to nothing. A long one breaks the promised 150 ms threefold and still leaves triples. Neither was kept.
