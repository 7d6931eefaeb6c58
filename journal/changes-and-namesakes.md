# Remembering changes, and two devices with one name

## Why no move ever showed as `moved`

An audit finds a move and the new place in one step, so the state `suspect` lasted for no epoch. Holding it for a while would keep a good array out of use.
A change is an event, not a state, so it has a table of its own.

| Where it is kept | Against |
|---|---|
| A log of its own in the archive | A new record, its fencing, its backup and its call, for a few rows a day |
| Worked out from an epoch's old placements and clocks | Clocks are forgotten after 30 days, a correction looks like a move, and a shared name leaves no trace |
| **A table in the epoch** | Must be bounded |

In the epoch it survives restarts, backups and replays with no further code. It also tells the leader which reports were misread, and the checkpoint holds the number of the last
change that was passed to the backfill. The bound is three of each kind for each array. A bound for the site would let one power cut push out every move.

On `churn` with 400 arrays, seed 1001 of both generators, 15 of 16 moves were recorded as `moved`, and the other as `turned`. So were all 14 turns, all 86 reboots and 20 of 22 steps.
But 15 steps of 5 to 21 ms were recorded that never happened: the race of filters splits a clock for a gust now and then, which was harmless while nobody saw it. Steps under 25 ms are now followed, and not recorded.

Moves of 10 to 22 m were taken for turns, because a first fit is too vague to tell, and the array then kept its old position. Such a placement is now reviewed, and the change is renamed.

Keeping the record showed an old fault. A restarted calibrator reads ten minutes again, and took an array's earlier boot in them for a counter that had been reset. It now knows the report with which each boot began.

## Two devices with one name

0.3.0 called such a name `calibrated` at one of its places. In one world of four (`namesakes`, second generator, seed 1002) 99.8% of its ellipses missed.

Sounds could show it, as two places that each explain half the reports. Counters show it before there is a map, so the linker never sees the name.
The difficulty is that one device also sends two interleaved counters, when its backlog comes beside its live reports.

| Two streams are two devices when | Result |
|---|---|
| Each in turn holds the newest time, as a backlog never does | 91 to 482 s, and one of five never. With clocks 2 or 3 s apart the slower seldom holds it. |
| They take turns for 20 s, and both clocks keep pace with the service's | 23 to 26 s. But with a quarter of the counters out of order, it barred half a grove. |
| **That, and they are of two boots, or over 48 counts apart** | The same times, and no false ones |

Two clones whose counters stayed 30 apart then took 312 s. So a counter that goes over another's values in order also counts, which took 105 s there. At first that barred
an array whose backlog from before a wrap crossed its live counter, so the two must be within 20 s by their clocks. On seeds 2010 to 2014 of both generators no shared name was `calibrated` for over 41 s.

**In rain it took up to 135 s** (second generator, `mixed` 9005). A report held up behind more than eight others fitted neither stream, and displaced one, every few seconds. Such a report is now passed over
while both streams are taking turns. Of 28 shared names in eight rainy worlds, six had taken 81 to 135 s. All now take 21 to 33 s, and no single device is barred.

A backlog that drains at about the pace at which it was made, beside live reports, for 100 s, would pass for a second device. The name is free again ten minutes after it ends.

Keeping both devices in use under hidden names was not built. A report's identity includes its name, so two devices' reports can be taken for repeats of each other, and a tie could belong to either. Renaming one is the cure.
