# Covering what a young map from ties has not tested

Its ellipses were narrow before sounds had ruled out a crew's moves or a slipped line. They now cover these. [Uneven lags](not-shipped/wide-first-lags.md) are not covered yet.
The figures are from the test woods, and were taken before the option that lost was removed.

| Doubt | Rule | Before | After |
|---|---|---|---|
| A crew's round | Five neighbours that reboot in turn are a route. Fixes cover one spacing until sounds test the arrays, and then 55 m until a tie or a test sound. | After a move of 30 m east, 11 of 16 shots missed. | None misses. Where no array was touched, two or three shots have 125 to 530 m, and the rest are as before. |
| One side rehung by 75 m | The same rule holds locally, and grows with the distances by which sounds have drawn arrays. | 27 of 96 shots missed. | Two miss. One world of six lost seven positions, five of which had missed. |
| A slip along a line | Two refuted neighbours widen the line by two rows. | Misses went on for good. | They end then. In one world of four no two such ties were refuted in 16 shots. |

On seed 8101 of `bench.quiet_conditions`, `swapped` went from 7.7% misses at 18 m in 0.7.0 to none at 57 m, with every shot located. `fair` stayed at 19.9 m, and `power-cut` has 19.7 m.

## What lost

- **Covering a spacing after any rehanging,** and not only on a route. After a round with no reboots in turn, two of the next four shots had 120 to 350 m, for 55 m.

## Not built

- **Covering a seam sooner.** With an offset of 35 m, most misses came while the seam had under 2 nats, and right sites start at 0.
- **Covering a gale's first shot.** It lies 13 m out of an ellipse of 9.5 m, so calm ellipses would have to grow by about 40%.
