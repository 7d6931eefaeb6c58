# What `calibrated` rests on

## The problem

Four open bugs each called an array `calibrated` while it was far out. We looked for one cause, and found one rule but three places that broke it.
The rule is that an array's own recent reports must agree with located sounds better than chance.

| Where | What broke the rule |
|---|---|
| The estimator | The state rested on sightings of any age. Later sounds counted only toward setting the array aside, which takes odds of 800 to 8,000. |
| Resection | Chance was understated for an array that only repeats itself. See [its record](bugs/noise-is-placed.md). |
| A resting map | An array stayed `calibrated` until an audit had named the cause of its misses. |

## The estimator

`silences.py` already weighed each sound for an array's being elsewhere. Those same odds now make it `unconfirmed` at 4 nats, or at 0.5 if it has rebooted or its neighbours have left their places.
The doubt ends with a report that fits in time and in bearing, and it outlasts a restart.

These are counts of the twelve swapped arrays that were `calibrated` at their old spots, among 36 after a busy spell (seed 7). The first shot of each row was not located.

| After so many shots | 2 | 4 | 7 | 12 |
|---|---|---|---|---|
| They rebooted: before | 12 | 10 | 6 | 1 |
| Now | 6 | 1 | 0 | 0 |
| They did not: with the threshold of 4 nats alone | 12 | 11 | 5 | 2 |
| With the lower one among moved neighbours | 12 | 11 | 3 | 0 |

Three other seeds with reboots had none left after 3 to 6 shots. With no reboot, one array can still be `calibrated` after twelve, since a miss gives only about one nat.

| Option | Outcome |
|---|---|
| Every rebooted array is `unconfirmed` until it fits a sound | Not built. A line says `unconfirmed` when most of its hearers are, so arrays that reboot each night would mark nearly every line. |
| **A reboot lowers the threshold** | Built. A right array that misses a near sound after a reboot is `unconfirmed` until its next. |

An array is also `unconfirmed` while its heading is withheld after its neighbours were turned, or while a rival layout gives it a sigma of over 50 m.
Along a slipped line, six arrays had been `calibrated` 295 m out, inside ellipses of 320 m.

## A resting map

On ground with a sound every ten seconds, a moved array gets about three trials in two minutes, which give 4 nats. The screen asked for 9.
A run of misses that has lasted 25 s is now audited from 3.5 nats, and an array is `unconfirmed` while its audit waits for more reports.

The first array that we tried is now noticed after 108 s, the second after 124 s, and a third after about 150 s. None of them was noticed within 180 s before. The second is the expected failure in `test_resting.py`.
To doubt every array whose audit waits was tried too. Rain and faint sounds raise those alarms by their strays, and left 7 of 25 right arrays `calibrated`.
Resetting the run at each such audit was dropped, since an audit that finds nothing would erase the evidence.

## What no answer can tell

- **A corner's tie that is 100 m too far out.** Sounds from one side give the reports of a right tie with a longer lag. The array is `unconfirmed` and inside its ellipse after each of 40 shots, which `test_tied_mending.py` now checks.
- **Right arrays beyond a slipped run.** Until a shot falls among them, the reports are those of a file that has slipped throughout.

## How far the allowance for a stuck array reaches

It was first made in every search, by each report's own weight, and then by the array's mean weight. Each form broke a different test of clock steps, since a working array's backlog can repeat itself too.
It is now made only when an array seeks a place, and every other search is as it was in 0.7.0.
