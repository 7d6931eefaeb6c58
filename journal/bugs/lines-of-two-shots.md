# Lines of four or five reports that mix two shots (partly open)

- **Found by** `python -m bench.any_order --first-seed 7100 --seeds 100`: five lines in 326,008. None was left at the end.

| Seed | Cause | State |
|---|---|---|
| 7184, 7196 | Half the arrays were withdrawn. An event that had lost most of its reports was located again with the free ones round it, which were scraps of other shots. It moved by 50 and 150 m. | Fixed. Such a fix needs five reports, or the event's old time to 60 ms (`look_round`). Otherwise the event is retracted, and its reports are owed a sweep. |
| 7149 | With 28 of 49 arrays withdrawn, a sweep made one sound of two shots that were 170 m and 0.47 s apart, in line with the arrays that were left. Its bounds hold the shot that gave two of its five reports, and not the other. | Fixed. A sweep may not make one sound of events that two arrays heard apart, if it then explains fewer reports (`site/backfill/mixtures.py`). |
| 7129 | Forty seconds after a reboot, with clocks good to 21 ms, two reports each of two shots fitted a third place. Its semi-major was 253 m. | Open. It was retracted after 20 s. |
| 7184 | Two shots were 46 m and 0.06 s apart. One revision had two reports of each, and lay between them. | Open. It was corrected after 1 s. |
| 7628 | Two shots were 15 m and 1 ms apart, so each array's two reports were within 50 ms. They are one event. | Open. Such a second report is passed over as a [retrigger](../retriggers.md), which is far commoner. |

The open ones are choices of the association, with clocks that were as good as they claimed. No fix was tried in the clocks or the backfill.

- **Tests.** `tests/site/test_any_order_rare_worlds.py`. Seed 7129 is expected to fail, and so are the cases of 7184 and 7628 in `tests/locate/test_close_shots.py`.

## Passing over second reports only at arrays with that habit

We let an array's quick second report be used if its last 30 reports had none. In 1,600 shots of the hand-made forest, all 20 second shots at 15 m and 1 ms were then found, against none.
But where the detectors instead fired twice on 20 of the shots, as they may on the loudest, all 20 stood twice, against none. In eight worlds of both generators no figure changed.
A rare habit cannot be learned before it does harm, and the lost shot is within 20 m of a published one, so it was not kept.
At one spot the two are the same input: two guns 30 ms apart, or one gun and detectors that fire again after 30 ms. Farther apart the gaps vary with the bearing, and a test for that was not built.

Sharing out two sounds' reports jointly (`locate/associate/overlap.py`) needs three of each, and the mixed lines have two. Nothing more was tried for those.

## Holding the fourth report

The mixed lines of the pair at 46 m and 0.06 s were revisions from three reports to four. Such a revision now waits while half of its arrays have reported twice within 0.25 s.
That test passes. On three worlds of `camps`, the locator's misses, ghosts, recall and waits were the same. A first line can still mix two shots, and seed 7129 is still open.
