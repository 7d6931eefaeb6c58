# What is owed a second look, and how the past is solved

## The problem

Release 0.4.0 cleared a report's debt once a sweep had passed it, whether or not a clock could read it. It kept part of what was
owed in one leader's memory, and it solved every past sound with today's clocks. Busy forests with steady radios hid all three.

## The choice

| Kept in the checkpoint | Meaning |
|---|---|
| Debts | By array, one span of report ids that is due for a sweep. |
| Doubts | Spans that no sound clock has read: none covers them, or a rough or stale one does, or they seem to be from the future. A doubt becomes a debt when its boot's clocks change. |
| Suspects | Spans whose events must be checked, since their clocks have been corrected. |
| An epoch and a cursor | How far the rest is good. A new leader works out what later epochs and lines have made owed. |

A past sound is solved on today's map, with the clocks and air of the epochs 2 minutes, 15 minutes and a day after it. An older clock
is taken only where it is much sharper and today's does not contradict it.

## Options that lost

| Option | Why not |
|---|---|
| Put unread reports off, as after a failed job | That wait is site-wide, and grows with each try. A clock may come in a second or in a week. |
| Solve an old event by its `solved_epoch` | That epoch may hold the very clock that was later found wrong, and its frame may be gone. |
| Commit the checkpoint with every batch that changes it | A large batch is split, so its lines can be committed first. |
| An index from each report to its event | It changes the archive, and adds a row for every report. A clock is seldom corrected by much, and the feed can be read back then. |
| Count the ids from a checkpoint's epoch to the present one | A restore leaves a gap of millions in them. The stored ones are listed instead. |
| Fit a still saw again as still | Its reports do not say whether it had stayed put, and a slow vehicle would be missed. |

## Costs

- The checkpoint has six new fields. An older node that leads drops them, and so forgets doubts as it always did.
- Reports from 9 to 12 s late are now swept as well as located live.
- After a clock is corrected by over 5 s, sweeps wait until the feed has been read back.

## The test

`tests/site/test_any_order.py` runs the core and the calibrator together over histories that `troubles.py` draws from a seed.
