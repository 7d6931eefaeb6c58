# Single shots that end wrong in rare worlds (open)

`python -m bench.any_order --first-seed 7400 --seeds 50` has 57,443 shots and 173,923 lines. At the end 2 shots are lost, 4 are doubled, and 7 lines have a wrong `time`. Two lines on the way miss their bounds.
The causes are read from the feeds. Those of 7423, 7437, 7446 and 7449 are fixed, as the rows say.

| Seed | How it shows | Cause |
|---|---|---|
| 7423, 7446 | After days of silence, shots come at the peak rate. One event takes reports of several shots, and is 3 s late within its bounds. In 7446 a second shot is lost. | The clocks are unsure by tens of seconds. The event has several reports an array, so it was taken for a lasting source. Fixed: the test against a volley had capped the clocks' spread at 1 s. Past that, the odds are now the prior's, by which a run of shots is rare, until each array has reported it several times. Without that last clause a true running source was never found. |
| 7437 | Two shots stay doubled, with wide bounds that hold their times. | All clocks step back by 331 s in an outage, and the arrays' backlogs are read on different sides of the step. Fixed, in three parts. The cut could date a backlog before its array's last live delivery. A backlog's last reports passed for live ones. And one queued sound, sent by many arrays at once, passed for the size of the step. |
| 7449 | One shot stands twice, at one place and time. | Three stepped clocks made a copy. Its correction located it again from the shot's free reports, and nothing merged the two. Fixed: each corrected event is now compared with its neighbours. |
| 7402 | One shot is lost. | It is 12 m and 0.04 s from another. |
| 7421 | Two lines miss their bounds, and one shot stays doubled. | With 26 of 49 arrays withdrawn, a sweep twice replaced a right line by a mix of two shots, 220 to 240 m off. Those stood until the withdrawal was cancelled. The copy is dated 18 days late, within its bounds, by a later run's clock. Two guards were added. On vague clocks a sweep may move an event beyond both ellipses only with all its reports, and a refit leaves out reports that it would date after their receipt. A third guard refuses a vaguer fix at a third place that is mostly parts of two events. With it, the world has no line outside its bounds. |

Seeds 7405 and 7412 each have one [line of two close shots](lines-of-two-shots.md) on the way, and 7448 has one wrong `time` within its bounds.

## Another hundred worlds

Seeds 7700 to 7799, at commit 3225e0b, have 112,409 shots and 336,806 lines. No line is invented. At the end 7 shots are lost, 4 are doubled, and 18 lines have a wrong `time`.
Six lines on the way miss their bounds. The last revisions' bounds are 1.0 s wide at the median, and 46 s at the 90th percentile. The two fixes below came after that run.

| Seed | How it shows | Cause |
|---|---|---|
| 7715, 7728, 7729, 7744, 7786, 7789 | One shot is lost in each. | It is within 20 m and 30 ms of [another](lines-of-two-shots.md). Only 7715 was traced. |
| 7724 | One shot is misdated, and six of its lines miss their bounds. | [A step back passed for drift](step-back-passes-for-drift.md). The bounds are fixed. |
| 7756 | A right line was retracted 37 days later. | Its clocks had grown too vague about that time to locate it again. Fixed: such a line stays, unless its reports misfit it by more than those clocks' whole error. |
| 7777 | 17 lines are misdated within their bounds, and 4 shots stay doubled. | Half the clocks step in an outage, and all step again 4 s after it. Only an array's newest step is dated in its backlog, which is the likely cause. The copies are now [merged](../marking-what-may-be-wrong.md). 14 lines stay misdated within their bounds. |

- **Tests.** `tests/site/test_any_order_open_worlds.py` has 7437, 7446, 7449 and 7756, and 7777, whose times are expected to fail. Seed 7421 takes four minutes, so `tests/site/test_mixtures.py` has its two mixtures.

## A third hundred

Seeds 7800 to 7899, at commit 662ba714, have 114,359 shots and 343,673 lines. At the end 6 shots are lost, 1 is doubled, and 28 lines have a wrong `time`.
On the way 2 lines are invented and 4 miss their bounds. The last revisions' bounds are 1.0 s wide at the median, and 37 s at the 90th percentile. The fix below came after that run.

| Seed | How it shows | Cause |
|---|---|---|
| 7878 | One shot is 2.4 s early, and four of its lines miss their bounds. | All clocks stepped back in days of silence. A restarted core allowed for a slower link in an old backlog, but not for a step back. The bounds are fixed, and `tests/site/test_any_order_long_outages.py` has the world. |
| 7841 | 25 shots are misdated, within their bounds. | All clocks stepped back by 2.4 s with no heartbeats, which passes for a slower link. |
| 7805, 7817, 7838, 7881 | Three shots are lost, and one is doubled. | Each is [on top of another](lines-of-two-shots.md). |
| 7876 | One line on the way mixes two shots. | It has two reports of each, and was corrected. |
| 7840, 7889, 7898 | Three shots are lost, two are misdated within their bounds, and one line is invented on the way. | They were not traced. Those lost shots are not on top of others. The two of 7889 are in an outage of two months, and are an expected failure in the same file. |

## Later worlds

The first three are in `tests/site/test_any_order_unmended_worlds.py`, where 9101 is an expected failure.

| Seed | How it shows | Cause |
|---|---|---|
| 7312, 11043 | One shot stood twice. | After a withdrawal, second looks divided its reports between two events. They were not merged, because most of their arrays had a second report from that way, which was really of a third shot. Fixed: such a report does not count if an event over 100 m away holds it, or if the two would have come as one pulse. That left 11043, so an event that loses a report to a sound at its very place and time is now merged into it, unless an array has a report in each. The tests are in `tests/site/test_copies.py` and `test_arbiter.py`. |
| 7332 | One shot was 1.1 s early, within its bounds. | Fixed: [an older epoch that had missed the step](step-before-a-silence-shifts-the-past.md#the-shots-after-the-step) read it. |
| 9101, 11017 | One line on the way misses its bounds, by 0.03 and 0.33 s. | It has one or two reports of other shots, which put its time 0.4 or 0.5 s out. In 9101 it is a first line of three reports, 150 m out, and is put right in the same batch. Bounds that held these would be half as wide again for every line. |

## A fourth hundred, beside release 0.6.0

Seeds 11000 to 11099 have 112,401 shots. In both versions 6 end lost, 1 doubled and 2 misdated, in the same worlds, and 5 lines on the way are invented. One line misses its bounds, where the release has two.
The last revisions' bounds are 1.4 s wide at the median in both. The doubled shot is that of 11043, which was mended after this run.

With `--slow-links`, seeds 11200 to 11214 were run. One of them is far worse, in both versions.

| Seed | How it shows | Cause |
|---|---|---|
| 11212 | 548 shots stay doubled, and 545 in the release. Two lines miss their bounds. | In quiet weeks, 26 of 49 links turn 13.8 s slower, which passes for their clocks. Each half then locates its own copy, and the halves do not join again when shots become frequent. It is mostly mended in this world, as below. |

## Halves on unequal links

- **Cause.** The checker withdraws one half, which then makes a frame of its own, on its own receipts' time. The aligner took two frames' times to agree within a second or so, and never joined them.
- **First fix.** After a failed alignment, `link_lag_s` seeks a pile among the differences of the two frames' sounds' times, up to 60 s. The aligner tries again with that lag, and must pass its usual tests.
- **Figures.** Seed 11212 leaves 6 shots doubled, against 547, and 5 misdated, against 528. It now has one lost shot and one invented. Six more worlds have a random half of 49 links turn 6 to 25 s slower in two quiet months.
  Their doubled shots fell from 1,979 to 80, and the misdated from 2,117 to 212. Two of those worlds scored the same either way.
- **Cost.** Their lost shots rose from 13 to 26. Twelve of the new ones are in one world, where the slower half kept the larger frame. The joined map is then late until the next check of its time, and meanwhile the fast arrays' reports seem early.

An independent test of that fix (by a model) found two regressions in cold starts of 45 arrays, of which 25 were 15 to 50 s slower.

- **Lost shots.** The fast half was put on the slow half's time, so its reports came before their sounds. It was detached and joined over and over, and up to 10% of shots were lost.
  A fast half of 25 arrays beside 20 that were 50 s slower also fell apart, and lost 35 of 1,466 shots. That cause was not traced. Two equal halves lost 3 of 873.
- **A join 230 m out.** The aligner added the receipts' error to a lag that already held it, and 84 ellipses missed.
- **Second fix.** The lag is counted once. The retry is made only if the host is the faster frame, has over half of the linkable arrays, and leads by 20 s at most. That bound is measured: seven worlds of 10 to 19 s lost one shot in all, which 472cb4e9 loses too.
- **Figures.** Eight of the test's worlds with a slower larger half lose no shot, where the first fix lost 318 and 472cb4e9 none. They double about 30% of shots, as 472cb4e9 does. The world that was joined 230 m out has 2 misses.
  Three of its worlds with a slower smaller half still join, and double 1 shot against 678. Seed 11212 leaves 9 shots doubled, 9 misdated and one lost. The six quiet worlds were not run again.
- **Tried in vain.** Shifting a slower host onto its guest's time still lost 2 or 3 shots in two worlds of three, and most lines of those two were dated late.
- **What is left.** Some copies from before the frames join stay. Halves stayed apart if the slower was not the smaller, or was over 20 s slower. [That is mended](../a-delay-for-each-link.md).
- **Tests.** `tests/site/test_any_order_unmended_worlds.py` and `tests/calibrate/test_unequal_links.py` have the joining. `tests/calibrate/test_aligner.py` has the lag that is counted once.
