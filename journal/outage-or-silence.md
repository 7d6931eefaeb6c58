# Telling an outage from a quiet forest

## The problem

A region must be marked `degraded` within 30 s of an outage at peak, and almost never otherwise. Arrays need not
send heartbeats, and a real forest is silent nearly all day. So the only sign of an outage may be silence, and
silence is also the normal state.

## Options

Measured with `python -m bench.alternatives.outage_rules` (seed 1, true calibration, no heartbeats): a `churn`
outage of 35% of 800 arrays, and an hour of `quiet`, half of it silent.

| Rule | Outage marked | Quiet forest marked degraded |
|---|---|---|
| An array silent for 20 s is unreachable | after 20 s | 63% of the time |
| An array that misses sounds which it should have heard is unreachable | never | 0% |
| The same, and the verdict spreads to neighbours that fell silent at the same moment | after 15 s | 0% |

The second rule is the obvious one, and it fails for a reason that is easy to miss: inside a large outage nothing
is located, so there are no sounds to miss. Only a rim one or two arrays deep is ever caught, and that is never most
of a region.

## The choice

The third rule, with missed heartbeats beside it where arrays send them. The rim supplies the proof, and the timing
of the silence supplies the extent. Three guards came from thinking through how it could cry wolf:

- A witness needs two neighbours that were caught too. Otherwise one flat battery beside a quiet district
  condemns the district.
- Sounds from one 100 m cell count once in 20 s. A saw behind a ridge is missed at every rev, for one reason.
- The verdict spreads only between arrays last heard at about the same time. Otherwise an old outage spreads over
  the whole site at nightfall.

## Ideas dropped on paper

Comparing each array's rate with the site's, so that a quiet site excuses a quiet array. It fails when the forest
is quiet but for one running saw: the site is busy, and every array out of earshot looks dead.

## What it cannot do

Without heartbeats, an outage of the *whole* site is not marked: no array is left to hear a sound that the others
miss. The false-detection rate could tell, but nothing promises that a detector has one. A site that needs this
must turn heartbeats on.

## Prompt or marked

At 4a556ab, 97.5 to 99.9% of the sounds in an outage were prompt or marked (`churn`, seeds 1 to 3 of both generators). The guess
was that regions were marked too late or too coarsely. The 19 failures of five runs say otherwise:

| Cause | Events | Cure |
|---|---|---|
| Located 2.0 to 2.9 s after the sound, but by its own estimated time within 2 s. Beside an outage only far arrays deliver, from one side, and they notice the onset late. | 14 | Where three arrays within earshot are unreachable, the mark allows for that. |
| Never located: three or four reports, or lost in a volley. | 5 | The backfill asked for 3 nats, more than the live locator. It now asks for 0. |

Marking everything beside an outage would also do, but would call prompt events delayed in a healthy region. The allowance
is not made elsewhere, where it would mark prompt events for the sake of very few late ones.

The worst run, with 118 such sounds, went from 97.5% to 98.3% with the mark, and to 99.2% with the threshold. Ghosts left
standing were unchanged at 0.00 to 0.02%. In so small an outage two faint sounds are enough to break 99%.

New seeds (101 to 103) gave 99.9 to 100% on the first generator, but 98.7%, 98.5% and 100% on the second, whose outage holds
only 150 to 200 such sounds. Of four failures that were listed, three came in the outage's first 2 s, before any array could
be known to be unreachable. The fourth came after 14 s. An allowance of 1 s changed nothing, so it stays at 0.7.
An allowance for any event that its nearest arrays did not report [was tried, and lost](bugs/r64-whole-site-outage-unmarked.md).
