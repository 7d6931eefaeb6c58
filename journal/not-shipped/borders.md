# Sounds on a border

**Not shipped.** The code, and the documents and tests that this names, are in commit 400a5a8.

**Problem.** Each cell locates its own arrays and a margin, so both sides of a border find the same sound, a few
milliseconds apart and not always from the same reports. The contract allows a report in one live event, and wants the
line that frees it before the line that takes it. Cells share no log, and any of them may stall or change leader. With four
cells of 125 arrays two sounds in five have reports from two grounds, and with four of 500 one in five.

All figures are from `tests/site/cells.py`: real cores with the true calibration, and simulated logs, pulls and cuts of
12, 3 and 15 ms on average. They are for the sounds that arrays of more than one ground reported. Errors are medians, of
the first and the final line. The wait runs from the third report to the cut, as median and 99th percentile, and includes
the locator's own wait for a fourth report.

## Loans, or voiding in the feed's order

| Option | How |
|---|---|
| **Loans** | One cell holds each report, at first its home, and lists only what it holds. Notes move reports between a home and its readers. |
| Voiding | Every cell publishes all that it locates. Whoever orders the feed voids a line that takes another live event's report. |

`python -m bench.alternatives.border_rules` runs both, and two variants of loans. Nothing was tuned on these seeds.

`fernmoor`, seed 11001, 1,000 arrays in four cells. Ghosts, incidents, lines and notes are the whole site's.

| Rule | Sounds | Recall | Twins | Error, m | Semi-major, m | Misses | Wait, ms | Ghosts | Incidents | Lines | Notes |
|---|---|---|---|---|---|---|---|---|---|---|---|
| undivided | 1333 | 100.00% | 0.15% | 2.10 / 1.05 | 3.83 | 0.3% | 52 / 410 | 12 | 2716 | 13464 | 0 |
| **loans, by place** | 1333 | 100.00% | 0.30% | 2.10 / 1.05 | 3.82 | 0.3% | 67 / 440 | 12 | 2722 | 13287 | 8321 |
| loans, by earliest onset | 1333 | 100.00% | 0.15% | 2.10 / 1.06 | 3.82 | 0.3% | 65 / 456 | 12 | 2730 | 13309 | 8383 |
| loans only when asked | 1333 | 100.00% | 0.30% | 2.10 / 1.06 | 3.82 | 0.3% | 69 / 483 | 12 | 2724 | 13267 | 6645 |
| void in the feed's order | 1333 | 100.00% | 0.15% | 2.10 / 1.05 | 3.83 | 0.3% | 57 / 424 | 12 | 2752 | 25126 | 0 |

`camps --seed 11002 --arrays 500 --duration 80`:

| Rule | Sounds | Recall | Twins | Error, m | Semi-major, m | Misses | Wait, ms | Ghosts | Incidents | Lines | Notes |
|---|---|---|---|---|---|---|---|---|---|---|---|
| undivided | 666 | 99.85% | 1.05% | 3.59 / 1.80 | 5.61 | 1.2% | 53 / 643 | 8 | 371 | 4930 | 0 |
| **loans, by place** | 666 | 99.70% | 1.05% | 3.53 / 1.80 | 5.62 | 1.1% | 73 / 652 | 8 | 378 | 4877 | 5468 |
| loans, by earliest onset | 666 | 99.85% | 1.20% | 3.58 / 1.80 | 5.61 | 1.1% | 79 / 638 | 9 | 396 | 4876 | 5483 |
| loans only when asked | 666 | 99.70% | 1.20% | 3.55 / 1.81 | 5.62 | 1.0% | 86 / 638 | 9 | 378 | 4860 | 4423 |
| void in the feed's order | 666 | 99.40% | 1.06% | 3.58 / 1.78 | 5.60 | 1.1% | 56 / 623 | 9 | 411 | 12866 | 0 |

`--seed 11003 --duration 90 --takeovers`, in which a cell's log and leader stop for 0.7 s every 3 s. The undivided site has no faults.

| Rule | Sounds | Recall | Twins | Error, m | Semi-major, m | Misses | Wait, ms | Ghosts | Incidents | Lines | Notes |
|---|---|---|---|---|---|---|---|---|---|---|---|
| undivided | 865 | 100.00% | 0.12% | 2.28 / 1.39 | 5.04 | 0.6% | 51 / 375 | 3 | 1930 | 10041 | 0 |
| **loans, by place** | 865 | 100.00% | 0.12% | 2.28 / 1.39 | 4.94 | 0.6% | 66 / 750 | 7 | 1939 | 10181 | 6486 |
| loans, by earliest onset | 865 | 100.00% | 0.23% | 2.29 / 1.41 | 4.95 | 0.6% | 66 / 773 | 5 | 1938 | 10233 | 6729 |
| loans only when asked | 865 | 100.00% | 0.23% | 2.28 / 1.40 | 4.95 | 0.6% | 68 / 817 | 6 | 1940 | 10165 | 5699 |
| void in the feed's order | 865 | 99.77% | 0.12% | 2.26 / 1.40 | 4.95 | 0.6% | 56 / 683 | 5 | 1960 | 19320 | 0 |

**Wrong guess: that voiding would leave twins.** It does not, and it is 10 to 20 ms quicker. It loses a few sounds,
when the winner is later retracted and the loser is void for good, and it splits more incidents. We chose loans for
what the tables cannot show:

- Whoever voids must read every border line with its reports, and know the owner of every report that a backfill may
  ever list. That is the root, or every node that merges a feed, and it grows with the site. With loans a cut is a few cursors.
- A cell's own archive would hold void lines, so history, alerts and backups would all need the verdicts too.
- Cells wrote two to three times the lines. Notes are fewer and far smaller.

## Who has a sound

The design gave it to the home of its earliest onset. But which three reports come first is the radio's choice, so the shots
of one volley went to either cell, and an incident's id names one cell. It now goes to **the cell whose array is nearest to the
fix**. The tables' extra incidents, over the undivided site's, fall from 14 to 6, and in camps from 25 to 7. What is left are spots within a
fix's error of the border, and vehicles, which get a new incident in each cell that they drive through.

The rule also holds when a cell has all the reports that it needs. It then waits for a neighbour that it need not have
waited for, but a neighbour that wakes from a takeover does not find its sounds published twice.

The other cell does not drop the sound. It lends its reports unasked, waits 0.3 s, and if it has not been told of an event,
claims the sound itself. Lending unasked saves a round trip on a first line, 2 to 13 ms of the median, for up to a quarter more notes.
It is done only to a cell that has sent a report in the last half second, since a loan to a dead cell is lost until it returns.

## What is exact, and what is a hint

Only `Give` bears on safety. It is committed with the giver's loss, and with the taker's gain and its count of notes read.
A loan returns only to its home, so the home always knows the holder, and passes a third cell's claim on. A note that gives a
report waits for the cut of the line that last freed it. A new leader does not know which those were, so its first notes
wait for all earlier lines.

Claims, and news of events, live in a leader's memory. A claim is repeated after 2, 4 and 8 s, and a sound that nobody has
published stays among the backfill's debts in the checkpoint. No cell trusts a clock for safety.

## What failed

**Twins that share no report.** Dividing a site under load published 3.6% of a 30 s run's sounds twice, and left 1.5% so.
A cell that begins to read an array in the middle of a sound locates it from the late reports alone, and its neighbour's event
lists the early ones. A claim now carries its fix. An event of the same time and place is the same sound, unless some array
is in both, which must have heard two. That run then met the usual bounds of 1% and 0.5%.

**A fixed wait for loans.** After 0.3 s a cell located the sound again from what it held, which takes 2 ms. On five saturated
machines loans took longer than that, and these refits became a quarter of a leader's time. A first line now waits four times
as long as that neighbour's answers lately took, from 0.3 to 1.2 s. A revision waits 3 s, and refits are rationed to 25 a second.

| Commit, pull and cut, ms (seed 33, 185 sounds) | Refits, before and after | Twins | Wait, ms |
|---|---|---|---|
| 12, 3, 15 | 0; 0 | 0; 0 | 89 / 273; the same |
| 50, 30, 50 | 45; 2 | 0; 0 | 237 / 713; 235 / 625 |
| 150, 100, 100 | 195; 13 | 2.7%; 1.1% | 657 / 1,524; 632 / 1,885 |

## Faults

`torment` in `tests/site/test_borders.py` gives two to four cells maps that differ by 3 m, and commits, pulls and cuts of 10 to
300 ms. One report in twenty is up to 15 s late. About once a second a leader dies with its uncommitted batches, a log stops, or the
border moves.
Over 120 such runs (seeds 11100 on; `camps`, `fernmoor` and `saws`, of 200 arrays) no order rule was broken,
and each report had exactly one holder once the last note had arrived. Of 18,185 sounds 99.54% were located, against 99.61% in
the undivided, faultless site. 5.7% were at some time published twice, against 2.6%, and 2.1% were left so, against
2.0%; this count takes a saw's successive events for twins. So such faults cost twins for a while, and little else.
Without the wait for a cut, the same check finds a report taken before it is freed, and a test keeps it so.
This is a seeded search, not a model checker.

With one of four cells dead for 35 s (seeds 31 and 32), 275 of the 276 sounds that four living arrays shared with it were
located, in the same ellipses. An undivided site whose same arrays cannot deliver located the same number. After a cell had been
dead for 20 s, 2.5% of the run's border sounds had been published twice (seed 11), and all but one pair merged.

**Not solved.** A backup copies its cells one after another. A loan made between two copies can have two holders after a
restore, or none. Claims still keep the second cell from publishing that sound, unless the first is silent just then.

## On a real site

`python -m bench.park local DIR --nodes 4 --arrays 1200 --seed 12003 --duration 90 --uneven --cells most_arrays=400 --lose-at 50`,
from the true calibration and with no ties, on one busy machine. It made four cells, and no order rule was broken. Each array's
ground is taken from the event nearest to it. The interior includes the site's rim, which is why its errors are larger.

| Sounds | Number | Recall | Twins, ever and left | Final error, m | Semi-major, m | Third report to `published`, ms |
|---|---|---|---|---|---|---|
| Border | 1,381 | 100% | 0.58%, 0.07% | 1.39 | 33.8 | 87 / 604 |
| Interior | 2,753 | 99.89% | 0.33%, 0 | 1.72 | 47.2 | 67 / 579 |

Of all lines 0.35% missed. In a simulated cell of 6,500 arrays with a margin of 11%, a leader's core took 50 µs a report and a
standby's 30, of which the locator had 26.

## Parts are gone

Cells replace parts, crews, the chair and letters ([parts.md](../parts.md), [crews.md](../crews.md)); the commit "Delete parts,
crews, the chair and letters" removes them. A site of one part gives the same feed, byte for byte, through five takeovers and a
restart. The price is that one locator carries an undivided site, in a replay too. At 20,000 arrays it took 45 µs a report
and could carry 25,700 a second (`python -m bench.core_ceiling --arrays 20000 --duration 25 --seed 11004`), against a peak of 15,000.
