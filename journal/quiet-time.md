# Making quiet time cheap

## The problem

A quiet day of 60 arrays took 35 to 135 s to replay, and 160 s in the new `forest` scenario. A profile of 20,000 s of it showed
41,808 steps of the core, 19,606 rounds of chores and 1,329 rounds of the calibrator, for no sound at all. The replay did take
strides, but only after 60 s with no report, and heartbeats never left such a gap.

After reboots it was worse. An array that awaits a clock has the calibrator run every 1.5 s, and in a quiet forest it awaits one
for days. Each heartbeat then refined a stand-in clock, and each refinement was an epoch. On one world (`forest --seed 3
--test-sounds 40 --reboot-days 1 --battery-days 3`, four days, a map from sounds) release 0.5.0 made 5,686 epochs.

## Options

| Option | Result |
|---|---|
| Make each step cheaper | Not tried alone. A chore cost 0.45 ms in forty NumPy calls, so 86,400 of them could not come under 3 s. |
| Raise the publisher's thresholds for rough clocks | Rejected unbuilt. It bounds epochs for one calibrator only, and saves no rounds. |
| Give every timer in the calibrator a "next due" | Rejected unbuilt. There are dozens, in files that were being rewritten, and each new one could forget to take part. |
| Decide from the reports whether anything has happened, outside the calibrator | Chosen: `calibrate/signs.py` and `calibrate/pace.py`. Epochs cannot outnumber rounds, so it bounds both, for any calibrator. |

## What each change gained

CPU time is that of the whole `replay`, on a loaded machine.

| Change | World | Before | After |
|---|---|---|---|
| Signs, the pace, and strides between signs | `forest`, no map | 160 s a day | 0.4 s a day, and 2 s to start |
| The pace's budget of epochs | the world above | 5,686 epochs | 385; 67 to 101 a day after the horn walk |
| Strides while a debt waits for its sweep | the world above, first 8 hours | 15,772 steps | 9,140 in all four days |
| No judging of deafness in a calm, no `numpy.select`, no wake for a round without an epoch | `forest`, a map from ties | chores 5.7 s a week | 3.9 s |
| Old lone strays are not swept | `year`, days 80 to 90 | 57 s | 42 s |
| A later boot's clock is not bounded by its station's start | the same | 42 s | 22 s |
| A sound must stand out of the site's usual strays to be a sign | 500 strays a day an array | never rested | rests; not timed alone |
| The core's quick tick follows detections, not heartbeats, and the cheaper chores | a live node with heartbeats only | core 3.2% of a core | 0.7% |

On four worlds with a map from sounds and a battery round, the pace changed the answers by no more than chance: 154 of 156 shots were
located within 10 s with it, and 153 without. Those replays took 147 s in place of 967 s.

## Wrong guesses

- That heartbeats were the only thing that kept the core awake. With a map, a stray from an array with a stale clock becomes a
  debt, and a debt kept the replay stepping twice a second for up to ten minutes.
- That a stride could simply be long. A region must turn `degraded` when it would on a node, so a stride ends when a tenth of the
  arrays could have missed their heartbeats. Where arrays send none, one overdue array can tip a region, and the first such
  deadline ends the stride. A test replays an outage with and without strides, and found that.
- That a lone reboot could always wait. After a power cut that would leave most of a site without clocks for 25 minutes, so a
  tenth of the arrays at once override the budget.
- That a year would cost the same each month. A clock's row began at its station's start, weeks before its own boot. Each refit moved
  that reading by seconds, the core took it for a mended clock, and it read months of reports again several times a week.

## What is left

A site with a map from sounds alone still costs about 20 s a day with daily reboots: most of it is the eager rounds after each sound.

The aim of 0.5 s a day is met only with no map. With a map from ties, more than half of a day's time is the refitting of all clocks
for each of about 45 epochs. Reading the JSON alone takes 0.1 s.

The year of seed 1000 stalled at day 341, which was [a bug of the backfill](bugs/backfill-rereads-the-year.md).
