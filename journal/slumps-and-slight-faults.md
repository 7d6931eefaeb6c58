# Slumps, and faults that are slight but do harm

## The problem

Half the clocks stepping by 0.05 to 0.1 s left 2 to 7% of the sounds published twice. And the checker withheld a corrupted map within 30 s in only 23 of 60 runs.
That figure counted wrong arrays, so we first measured what a ranger sees (`bench/corrupted_feed.py`): lines whose ellipses miss, and second copies.

- Harmless, on seeds 1 and 2: a shift of 10 m, clocks 30 ms out, and a smooth bend of 30 m. Under 2% of lines were bad.
- Harmful: a shift of 20 m (up to 18% of all lines, for over two minutes), and everything larger.
- Missed by the old measure: a speed of sound 25% low moves no array, and doubled 40% of the sounds for a minute or more.

## Slight steps

| Way | Verdict |
|---|---|
| Lower the receipts' thresholds again | They were at 0.6 of the radio's spread already. |
| Have the arbiter hold back a second event at the same place and moment | Not built. It needs a spatial index on the hottest path, drops true sounds in camps, and leaves the clocks wrong. |
| Withdraw the region's clocks, as after a reboot | Not built. It takes the region off the feed, and finds the clocks from receipts, which are worse than the old ones. |
| **A cumulative sum of each region's hits, then one solve of its clocks on a draft** | Chosen. Hits fall from 80% to about 55%, which shows in a round. |

Seed 1, 100 arrays, 400 s unless stated. Each cell is the percentage ever published twice, and left so.

| | 0.05 s | -0.07 s | 0.1 s |
|---|---|---|---|
| Before (600 s) | 3.6, 3.1 | 6.3, 5.4 | 3.9, 2.5 |
| The rebooted district's 36 Kalman sweeps | 0.8, 0.0 | 1.7, 0.1 | 1.9, 0.4 |
| **One least-squares solve, with the sounds eliminated** | 0.8, 0.0 | 1.4, 0.1 | 1.5, 0.1 |

The sweeps let the mean of the clocks run off by 60 ms, and recorded a step for all 100 arrays. The solve recorded 53 for a true 50, and now serves rebooted districts too.
Over 600 s, on seeds 11001 and 11002, 0.7 to 1.04% were ever doubled. That is the 10 to 13 s until a round sees the step, so only a quicker round would lower it.

## Wrong guesses

- **That many clocks being out shows a step.** On two or three sounds each, clocks absorb much of a wrong map: a slit made 43% seem stepped, and adopting that hid the slit from the checker.
  New clocks must now bring the hits back. True steps mostly returned to 0.73-0.78, and wrong maps stayed at 0.49-0.62.
- **That over half out, with no cure, is a wrong map.** One step of 0.2 s gave 52% and just missed the cure, and the whole grove was withdrawn. The bound is 65%; a wrong speed gives 80%.
- **That conflicts need 24 nats.** Eighteen hard worlds had two conflicts in all at 5, and both were judged ridges. Each conflict is checked by the aligner anyway.
- **That a crack should be assumed to leave more hits** (0.42 or 0.45 of the usual, not 0.3). It found two of six 20 m shifts against one, but one slit then took 120 s. Not kept.

## What each change gained

| Change | Gain, on seeds 1 to 6 |
|---|---|
| Conflicts at 5 nats, and the long window read in every round | A first reason within 31 s for all six 40 m shifts; at 10 nats two took 55 s. The checker's share of the calibrator rose from 10% to 17%. |
| A solve 25 reports after a fault | Three of eight slits and 8% stretches had never come right. They now did in 48 to 64 s. |
| Parting on 12 nats, not 24 | The test's 30% stretch is out in 24 s, not 47. |
| Withholding round a cut | Three of 18 slits and stretches stopped over 30 s sooner. Arrays are all back about 25 s later. |

Seconds of harm on seeds 11003 to 11005, which no threshold was tuned on:

| | Before | Now |
|---|---|---|
| shift 20 m | 132, 40, 4 | 55, 51, 0 |
| shift 40 m | 38, 42, 71 | 45, 33, 46 |
| shift 200 m | 17, 16, 24 | 17, 16, 38 |
| shift half | 65, 22, 33 | 16, 47, 16 |
| shift scattered | 18, 17, 33 | 51, 45, 52 |
| turn 5 | 18, 16, 40 | 17, 16, 51 |
| stretch 8% | 54, 39, 40 | 51, 51, 61 |
| stretch 30% | 32, 47, 111 | 31, 66, 55 |
| crack 150 m | 41, 41, 41 | 41, 50, 47 |
| clocks 0.06 s | 46, 122, 4 | 46, 122, 4 |
| clocks 0.15 s | 34, 40, 72 | 23, 32, 24 |
| clocks scattered | 31, 31, 32 | 16, 18, 16 |
| speed 25% | 123, 66, 111 | 16, 17, 16 |
| Within 30 s, of 39 | 10 | 16 |
| Over 60 s | 9 | 3 |
| Mean misses over the run | 3.5% | 2.3% |

The aim of 30 s is missed. Several runs have a second burst of bad lines at 45 to 55 s, about when the withheld arrays return. A scattered shift is worse for it. Its cause was not traced.
A rim gives about 20 trials in a round, and the aligner needs a dozen reports from each probe, so a slight fault can hardly be proved in under 23 s.

## Parks

The calibrator alone. *Wrong* is over 50 m out. The runs were stopped at the times shown.

| Park | First epoch | Wrong | Last seen |
|---|---|---|---|
| 6510, as shipped, before these changes | 301 s, 19,310 arrays | 0; the worst was 13 m out | 436 s, 19,452 |
| 6510 with the old 120 picks and 110 reports | 329 s, 17,117 | 6, up to 81 m | 359 s, the same six |
| The same, with the early solve and 500 m withheld | 330 s, 17,095 | 4, up to 62 m, until 424 s | 525 s, 17,261; then 11,374 at 635 s, none wrong |
| The same, with the withheld ground growing with the group | 328 s, 16,985 | 0; the worst 37 m | that epoch only |
| 7101, which had 4 wrong; with the early solve and 5 nats | 284 s, 18,729 | 0; the worst 44 m | 375 s, 18,768 |

The six stood beside a cut of 105 arrays. The wrong joint had strained both banks, and only one was taken out. That is why the withheld ground grows with the group.

At 568 s the third run found a crack where no published array was over 13 m out, and carrying it on parted 5,946 arrays. They were not back 67 s later. The conflict's strength was not logged.
It may be one that only the lower threshold admits, so a group of over 400 arrays is now cut off only at the old 24 nats; otherwise its banks alone go. **The park has not been run with that rule.**

## Tests that passed by luck

A small change to the evidence gave the checker's tests another good map to start from, and five of them failed. Each showed a fault that was there before.

| Fault | Remedy |
|---|---|
| A 30% stretch went unseen for 75 s. Its arrays still matched sounds by direction, so they were not deaf, and it had no edge. | Look for a warp: see below. |
| A step of 50 ms was solved from 9 s of sounds, fell just short of a cure (0.71 against 0.715), and was never tried again. | Try in two more rounds. The second gave 0.76. |
| A group behind a ridge was parted, because the few sounds through the pass were too few for a search. | Score the one alignment that is known, which needs no search. |
| Right banks were called a crack, since even a fit from where they stood slid 30 m and 60 ms. | Score them as they stand too. That was at most 10 nats behind for right banks, and over 100 for cracks. |

The first version of the second try did harm twice. It hid two steps from a mender that was already finding them, and it named 27 steps on a map that had just been cut.
It is now called off in both cases.

**Warps.** In the stretched district 30% of near sounds were on time, against 80% elsewhere. Rain and ridges lower that share too. But of the sounds that were heard,
a quarter to a half were off time, against 2 to 3%, and only a wrong map does that. In 18 well worlds, with mountains, flat arrays, islands and rain, the test's statistic never rose above zero.

`python -m bench.corruptions "stretch 30%" "stretch 8%" --seeds 11001 11002 11003 --span 130`:

| Stretch | Wrong arrays stop, s: before | Now | All are back, s: before | Now |
|---|---|---|---|---|
| 30% | 43, 30, 33 | 15, 15, 15 | 43, 84, 42 | 80, 82, 95 |
| 8% | 91, 33, 31 | 23, 15, 15 | 91, 50, 65 | 88, 62, 97 |

The price is that 66 to 175 well arrays of 300 are withheld meanwhile, against at most 54. Without withholding round it, 11 of 32 stretched arrays stayed in use for 30 s more.
With the test's other corruption seeds, 2 and 3, up to nine arrays are still wrong at 30 s, or four are over 25 m out at 150 s.

## What is left

- With the old 120 picks, seed 6510 starts with 85% of its arrays, and gains only about one a second.
- Rain still hides a fault: a shift of 40 or 200 m did harm until the rain ended, 150 s later.
- One half of the ground stepping by 0.07 s has only a rim to show it. One seed of two had 1.4% doubled and 3.3% missed.
- A district 20 m or 60 ms out may go unseen. The priors that a resumed map inherits then hold it against the solves.
