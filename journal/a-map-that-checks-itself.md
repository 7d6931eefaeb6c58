# A map that checks itself

## The problem

Release 0.3.0 published park seed 6510 as one frame with 576 arrays over 50 m out, and by 744 s 14,560. Two tunings by size then hid it.
We reproduced it exactly (3,978 arrays in the first epoch, at 351 s) and plotted the errors of all 10,307 placements, shown or not.

We expected two islands with nothing between them, and a count of shared sounds to part them. **That guess was wrong.** At three shared
sounds a pair, 10,298 of the 10,307 were one component; only the *shown* arrays were in two. The solve had converged too: a further one moved
nothing. The faults were three cracks, each the error of a loop that the linker had closed wrongly:

- a lobe of 600 arrays had turned 3° about one neck, and stood 200 m out at the other;
- round the end of a slit the solve had rolled the map into a cone 400 m deep, which turned the 2,700 arrays beyond it by 1.2°;
- a third, smaller one.

The stated bending there was 10 to 40 m. So a rule of components alone would have published the same map with other arrays shown.

## What shows a crack

| Evidence across a cut | Right map | 40 m shift | 0.15 s lag | 200 m shift |
|---|---|---|---|---|
| Near sounds that are matched | 84% | 42% | 31% | 4% |
| **Near sounds that are matched within two sigmas of time** | 80% | 20% | 13% | 3% |
| The same, for saws alone | 77% | 64% | 49% | 2% |

That is 200 arrays of `fernmoor` 1 for 120 s. Far matches were no use: across the 200 m shift, they outnumbered near ones four to one.
"Near" is measured against the sound's own hearers, and a miss needs an array that was reporting and not swamped. That is what makes silence,
an outage and rain no evidence, with no model of range.

## Options

| Way | Result |
|---|---|
| Components of pairs that share three sounds | One component on the torn park. Kept for what it does show: a body that the solve cannot hold (`bodies.py`). |
| 0.3.0's audit: neighbours four bonds apart, then eight twins with one step | Passed the torn park. It ran only after solves, on twelve suspects. |
| Doubles with one step, then bending the frame until they meet (the commit "Test the map by the sounds that its arrays miss, and close cracks by their doubles") | Closed a made-up 150 m slit in one round. But in 60 s of the torn park it found doubles at only the smallest of the three cracks: a double needs three hearers on each bank, and each copy is located from one side. A 40 m shift took 169 s, and a 5° turn 55 s. |
| Greedy contraction of hits and misses, judged at the end | Parted the cone's side. It missed the lobe, whose good neck outweighed its bad one. |
| **The same, with conflicts noted at every stage, judged by the aligner, and then barred from joining** | On 90 s of the torn park, conflicts lay at the three cracks and nowhere else. Grouping 430,000 trials took 0.4 s. |

A crack inside a frame is carried on to a cut, and the smaller side is solved alone and aligned again. We had thought that this would only move the crack,
which is why bending was built first. It does not, because these are not errors that gather at random: with the loop open, each side relaxes to its true shape.

## What each change gained

Seconds until under four arrays were wrong, on `bench.corruptions --arrays 200 --seeds 1`. A dash is never, within 200 s.

| | Shift 40 m | Shift 200 m | Turn 5° | Turn 90° | Clocks 0.15 s | Stretch 8% | Shuffle |
|---|---|---|---|---|---|---|---|
| Every match is a hit; doubles | - | 55 | 170 | 96 | 55 | - | 82 |
| Only near sounds count | 169 | 15 | 55 | 15 | 55 | - | 25 |
| Conflicts and the aligner, in place of doubles | - | 15 | 15 | 15 | 120 | - | 25 |
| A late match is a miss | - | 15 | 31 | 15 | 31 | - | 25 |
| A sound belongs only to the hearers that were on time; a misplaced group is always parted | 39 | | 15 | | 31 | 40 | |

## Wrong guesses

- **That a conflict must show in both directions.** It was meant to spare dead arrays, which form no group anyway. A lag between two sides
  looks like a displaced sound, so one direction stayed positive: a 0.2 s step of 40 central arrays went unseen for 80 s. Without the condition it took 25 s.
- **That a frame with a pass due need not be checked.** A frame that grows by resection is always due one. A noisy site of 2,500 arrays
  (seed 11) then published 1,074 wrong arrays. Resumed from just before, the checker now parts 454 first, and one array is wrong.
  The same condition had kept the linker from running again.
- **That a group which hears under a quarter of its neighbours' sounds has come away.** A ridge with one pass does that, and would be parted and
  joined for ever. Its best joint is now aligned first.
- **That unexplained reports show a wrong map.** So do rain, birds and a quiet day. A district needs misses on its rim as well, and a whole frame
  needs the linker to find that its arrays hear the same sounds. In heavy rain, counting its strays once withdrew 135 of 150 clocks.

## A crack that was not there

Second `sky` 11212, tied, had 94 well arrays withheld as `doubled`. A chance conflict was examined on 22 s of sounds. The search turned one bank about a point among them, moving it by a kilometre, and
scored 93, where 45 is sure. The same sounds gave 132 for the banks as they stood, but nothing had tried that. Now a crack must beat that fit by 14 nats, or that fit is judged in its place.

On a well site of 160 arrays, we examined 824 random pairs of banks on 6 to 25 s of sounds. Four were called cracked before, and one after, on the 6 s of its window.
In the checker's tests, the fit in place either slides to the true crack (shifts of 117 and 196 m) or loses by hundreds of nats. It is made only after a verdict of a crack.

## A deaf district that came back too soon

A district stretched by 30% was found as deaf, and its clocks were withdrawn. Within 2 s the mender had found new clocks for 11 arrays in their wrong places, and they were published again,
three times over. The old placements of a deaf district now stay withheld until the frame's next solve. The last epoch with a quarter of the district wrong went from 61 s to 23 s, and its arrays
were all back at 99 s, against 85 s. Withholding round a severed group instead changed nothing. Three other stretches, found as cracks, were unchanged.

## One aligner

The seam of twins needed three arrays of each frame to hear a sound, and its search was capped at 15,000 pairs, which on a park is 25 sounds.
The bridge needs one array. It now widens its fit along the whole meeting, and the seam is gone.

Seconds to 90% in one frame, with the calibrator alone, on seeds 1000 to 1002 of the first generator and then the second:

| | Seam and bridge | **One aligner** |
|---|---|---|
| `fernmoor` | 88, 91, 84; 73, 76, 73 | the same |
| `weather` | 153, 266, 181; 123, 167, 70 | 153, 265, 188; 114, 167, 70 |
| `camps` | 312, 247, 292; 254, 314, 242 | 302, 251, 269; 290, 305, 259 |
| `quiet` | 559, 495, 530; 546, 501, 703 | the same |

Laying a linked frame over the *same arrays* of a known one stays in `mapping/initializer.py`. It is a closed-form fit with no sounds, and it runs
up to twenty times in a cold start of `camps`, on fragments whose unplaced arrays could not stand as a frame. Doing without it was not tried.

## No wait by size

The first try at linking waited for 80, 110 or 130 reports at 2,000, 15,000 and 20,000 arrays. It now waits for 42, and then for as long as the try
will take beyond one round. The cut to 120 picks was a constant by size too, so it stays out of the product, and was put back only to test seed 6510.

## Parks

The calibrator alone. *Wrong* is over 50 m out and outside the ellipse, in the worst epoch.

| Park | First epoch | Wrong | At the end |
|---|---|---|---|
| 6510 with 120 picks and 110 reports, release 0.3.0 | 351 s, 3,978 arrays | 14,578 over 50 m out | at 778 s, the same |
| The same, now. The linker gave twelve pieces again, and two groups were parted before the first epoch. | 350 s, 3,937 | 0 | at 625 s, 7,152 arrays |
| 6510 with 120 picks and today's wait | 295 s, 16,914 | 2 | at 486 s, 17,215; none wrong |
| 7101 to 7105, with 38% false detections and directions 6.3° out | 283 to 293 s; 18,705 to 19,523 | 4, 3, 0, 0, 0 | at 700 s, 19,406 to 19,994; none wrong |

The second row stopped growing. By its log, it never linked again. The likely cause is that a pass was called for while each solve ran aside, so that
its survey never ended. That is no longer done. `slumps-and-slight-faults.md` has the later runs.

## The price

| `rollout`, untied: first generator 1000, 1001; second | Release 0.3.0 | Now, with other changes of the same day |
|---|---|---|
| One frame, hours | 54.1, 53.8; 53.0, 52.6 | 54.1, 53.7; 53.0, 52.6 |
| Misses, % | 1.0, 1.1; 1.3, 1.1 | 0.9, 0.9; 0.8, 0.9 |
| Published twice, % | 0.43, 0.49; 0.41, 0.47 | 0.37, 0.44; 0.64, 0.73 |
| Recall, % | 100 | 100, 100; 99.55, 100 |

`checking/` is about 950 lines. `joining/` and the old audit lost about 180, so the calibrator grew.
Reading the short window in every round took 14% of a quiet site's calibration. Waiting for 12 new misses made that 6%.
