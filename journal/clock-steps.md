# Clocks that step together

## The problem

GPS receivers take a leap second together, and a time server can move a whole site by an hour or by years. No counter says so.
Release 0.3.0 watched each array for reports that stopped matching sounds. Clocks that step alike go on matching: they locate their own
copy of every sound, a second from the other. So it saw nothing. On seeds 1001 and 1002 of both generators:

| 0.3.0 | Left published twice | Recall | Breaches of the order rules |
|---|---|---|---|
| `steps` | 13, 45, 24, 17% | 99.6-100% | 0 |
| `leap` | 0, 4.7, 0, 0% | 46, 99.9, 55, 94% | 0, 9, 0, 0 |

The breaches were sounds located an hour early as a backlog, and then again at their true time.

## Who notices

| Way | For | Against |
|---|---|---|
| Sounds: two groups on one ground that share none | Needs no receipts, and sees any size | Needs the tracker's settled sounds, so 15 s or more at peak. That is over 1% of a twelve-minute world published twice. Blind if every clock steps. |
| **Receipts: three deliveries in a row that are early or late alike** | 2 to 4 s at peak, with no association. Sees heartbeats, and works before calibration. | A slower radio looks the same. Blind below about 2.5 times the radio's spread. |

Both are kept, with one way to mend. Receipts come first. The check of a frame's bonds, which knows no causes, takes what they cannot show.
Either ends the clock at the step and hands it to the search that follows a reboot. The old test for a stepped district was deleted.

Rounds are 8 s apart, which alone would be half the allowance of doubles. So receipts are read every 1.5 s between them, which costs
under a millisecond each time at 150 arrays.

## A step, or a slow radio

Withdrawing on suspicion was the simple way, and was not built: a gateway that slows by a second in a burst of traffic would take its district off the
feed, and if it were the whole site's, the clocks would be found again a second wrong. So a step needs one of three proofs, which
`docs/internals/tracking.md` lists. For the first, the suspects' reports vote against sounds located by the other arrays alone: for no
step, or for each step near what the receipts say. The votes are compared with each other, not with how many sounds an array should have heard, since
rain halves that.

The same votes measure the step to a few milliseconds, once for the group.

| How a stepped clock comes back | `leap` 1 and 2 of the first generator: within 2 s of the third report | Recorded steps, less the true one |
|---|---|---|
| By the group's step if it has a vote of its own; otherwise as after a reboot | 99.5, 99.0% | -38 to +13 ms |
| **By the group's step, if the votes are unanimous and its receipts agree** | 99.8, 99.4% | -9 to -7 ms |

## A time that is shown twice

After a step back, one boot has two reports with one time. 0.3.0 cut the old clock short, so the hour before a leap was lost to any later reading.

| Way | Why not |
|---|---|
| Bound each clock by report ids | A backlog from before the step has later ids. |
| Bound it by `seq` | It may wrap, and within minutes on some devices. |
| **Let the rows overlap, and take the reading by which the receipt is most plausible** | Chosen. It needs no new field, so old epochs read as before. |

That also places the moment of a step. The two clocks are made to overlap by 2 s on either side, and each report chooses.
It is wrong only for a report from before a step back that was held up for longer than the step.

## Wrong guesses

- **That owing the span to the backfill would merge the doubles.** Those in the first seconds stayed: 0.15% and 0.37% of the sounds in two worlds. A few owed reports in a
  window counted as stragglers, and those were tried only against free reports. Reports that an event took just after a change now get the full look: 0.00% and 0.05%.
- **That a clock with no vote should take the radio's sigma.** It seemed the honest one. On `quiet`, where that is 1.5 s, ten of 60 such clocks were then read again from receipts
  and left the group by 0.4 s. They now keep their sigma. One that did not step alike matches nothing, and is audited.
- **That any group could measure its own step.** With no other clocks to compare with, sounds bear out whatever step is supposed. On `quiet` two groups took steps 2.1 s
  apart, and 14% of the sounds were left published twice. Later groups now take the first one's step: 0.0 to 0.3%.
- **That finding clocks sooner costs nothing.** When every clock steps by its own amount, the drafts now rest on three reports an array, not fifteen. A minute later 88% of
  the reports were read within 30 ms (mean of six draws), against 90% in 0.3.0. Waiting for six reports gave 88%, and wider sigmas 87%. Twelve sweeps over the draft in place of
  four gave 95%.

## Repeats

A report older than its array's newest is looked up in the archive. After a step back of years that was every report, for good, and each took the
backlog's slower lane. The marks now hold two spans in which an array has sent nothing. After a step back of an hour the lookups last an hour.

## Slight steps

Half the clocks by 0.15 s, on a radio whose spread is 0.12 s, left 6 to 8% of the sounds published twice. Audits did find each clock, but late, and dated the step where its twins died out.
So a run may now begin well inside the radio's spread. It needs a longer score, and only its own sounds can convict it. `python -m bench.clock_steps --arrays 100`, seed 1:

| A run begins this far from the usual lead | Left twice at -0.15 s | At 0.1 s | At 0.07 s |
|---|---|---|---|
| 2.5 spreads | 7.8% | | |
| 1 | 0.4% | 6.8% | |
| **0.6, and the usual lead is a mean of 40 deliveries, not 16** | 0.2% | 1.5 to 2.3% | 6.9% |

Calm, that led to one vote in 700 s of 150 arrays, and the whole watch took 1.7% of the calibrator's time. On a large site some suspects are always so by chance, so we left the acquitted out of a group's verdict.
Then a gateway that was 30 s late was convicted on a chance pile of six votes. A step is now weighed against the old clocks of all the suspects whose receipts it would explain.

## A backlog that spans the step

An array that is cut off shows its step only when it is back, so its clock was ended then, and most of its backlog was misread or lost (28 to 41% read rightly). It now takes its group's moment. If the step
is longer than the silence, both clocks cover all of it. That needed stragglers to be treated apart from the first group, which also removed the drafts by which a whole site's step was measured: with no other
clocks to agree with, the receipts' median will do.

## Results

`docs/internals/tracking.md` has the table. All 40 runs of `steps` and `leap` on seeds 2000 to 2004 met every Must, with 0.4 to 0.8% and 0.1 to 0.4% ever published twice.
With `rain`, `dawn`, `saws` or `flat` on top (seed 5), it was under 1% too. But when the leap came in heavy rain, the check of the frame's bonds withdrew nearly every clock first, and they were slow to return.

## What is left

- A group's step of under about one spread of the radio is found by its sounds alone: see `slumps-and-slight-faults.md`.
- If every clock steps back by under 4 s and no time is seen to go back, it passes for a slower link (`bugs/slower-backhaul-moves-time.md`). Positions are not affected.
- In a forest with one sound an hour and no heartbeats, a step back of all clocks by less than that passes for a backlog until three sounds have come. Those sounds are published with the wrong time, and then revised.
- A device that numbers its reports out of order, on a radio that slows at that moment, gives false proof. That costs its clock for some seconds.
