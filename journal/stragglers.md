# Stragglers: a second look that costs little

**Problem.** On an uneven site of 9,000 arrays with no backlog at all, the backfill took 46 µs a report, where 8 were allowed.
About two reports in a thousand came over 9 s late. Each was associated with all the free reports near it, and on a busy site that is nearly all of them.

The figures are CPU time in the backfill's jobs, with history in memory, on `park` 8101 with 3,000 uneven arrays for 130 s.
Before, 42% of it went on the free reports, 23% on the full look, 13% on `find_copies`, and 9% on one needless `setdiff1d`.

## What was changed

| Change | Its own effect |
|---|---|
| While under 1% of reports are late, only those beyond the live locator's horizon are owed. It has tried the others from its own memory. | 1,910 reports looked at became 417. The full look, which most of them got since an event held them, went from 1.95 s to 0.24 s. |
| A straggler is associated only with the free reports whose time and bearing could share its sound. Round a backlog, all are kept. | Among free reports, 3.6 s became 0.41 s, with the row above. With a slower radio, where that row does not apply, `look_again` took 18 to 21% less. |
| `find_copies` compares only the events near those that hold the reports. | 2.2 µs a report became 1.8, which is within the noise. |
| No hash of all ids, and no clock error for reports that cannot be postdated. | Reading a window went from 1.27 s to 0.17 s. |

| Before → after | µs a report | Sounds missed | Twins left | Ghosts left |
|---|---|---|---|---|
| The park, 14,604 sounds | 25.6 → 6.0 | 20 → 18 | 6 → 6 | 7 → 7 |
| `fernmoor`, 2% late by 12 s on average, 5,876 sounds | 25 → 17 | 4 → 4 | 2 → 2 | 2 → 2 |
| The same with 6% | 68 → 53 | 4 → 4 | 1 → 1 | 2 → 2 |
| `camps` with 6%, 1,418 sounds | 55 → 45 | 15 → 13 | 0 → 0 | 1 → 1 |

## Wrong guesses

On three live nodes it still took 32 µs. When the site split into parts, each new locator said that it had passed over the sounds before its start, and
the leader owed six seconds of the whole site for that. But a new part is home to nothing until it has read for a period. Without that debt it took 14 µs,
of which about 4 is the start of the backfill's process. The first row was also held back at first wherever another node speaks, for fear of that node's clock.
A part that lags is owed anyway, so half a second of slack is enough. That left 12.6 µs, with the start.

## A busy part

At a province, a part had 500 stragglers every 31 s, whose times spanned 55 s. So each moment's reports were read 3.8 times and its events about six times.
Each line that may repeat another also started a search for copies, up to two a second, and each search scanned every event for every pair.

| Change | What it costs |
|---|---|
| Above 2,000 reports a second, stragglers wait until their half minute is complete, and no copies are sought for them. | Their sounds come 40 to 75 s late, where it was 25 to 55 s. |
| The lines that may repeat others are compared together, every 30 s. | Such a copy stands for up to 30 s longer. |
| The reports that other events hold are listed only for a pair that has passed the other tests. That scan was 30% of the profile. | Nothing |
| The search for a wrong clock's events reads only the suspects' lines. | Nothing |

On three live nodes with 9,000 arrays, these took the backfill from 40 to 11 µs a report, with the same recall, ghosts and twins. That was one run of each, on release 0.7.0.

## Not built

The work still has a share that follows the site and not the stragglers: a window's reports and events are read once, at about 3 µs a report. Two ways round that were considered.

| Option | Why not |
|---|---|
| Screen stragglers in the leader's core, from its own memory | A few in each window do make a sound and need the full look, so nearly every window would still be read. And it adds to the thread that rangers wait on. |
| A longer horizon for the live locator | A clock that has stepped back looks like a straggler, and each epoch would have more reports to read again. |
