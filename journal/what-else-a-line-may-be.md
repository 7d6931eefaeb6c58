# Saying what else a line may be

## The problem

Thunder gave a new quiet site about one false alert a storm, and motorbikes gave one or two a visit. Drizzle, birds and neighbouring saws made
ghosts, detectors that fire twice doubled shots, and three strays now and then met by chance. Each had outlasted vetoes in the locator, and
several of those vetoes had lost real shots. All of these lines looked as sure as any other.

## The design

A line has one field, `may_be`, with one word. The other choice was a flag for each case, as `unconfirmed` and `may_repeat` are. Each flag costs a
piece of the packed line, a column of each export and a rule for incidents, and a client cannot show one that it does not know.
A list of words was not needed: where two doubts apply, the first says all that a ranger can use.

The doubts are judged in `site/feed/doubts.py`, from reports and published lines, so they hold whichever solver proposes a line. Only a run's two
doubts come from the locator. No doubt keeps a line back.

## What each part gained

The worlds are 54 of `bench.quiet_conditions` with no calm days. In 20 of them, two thirds of the first day's bouts of shots were moved into the noise.
They include the seeds that were known to fail, so the rates before are higher than usual.

| | 0.7.0 | Now |
|---|---|---|
| Shots of 386 that are located; that get any line | 368; 379 | 368; 379 |
| From a shot to its first line, p50 and p90 | 3.2 s, 5.7 s | the same |
| False alerts; those with no doubt | 20; 20 | 12; 0 |
| Ghosts; those with no doubt but `engine` | 18; 18 | 7; 3 |
| Ellipses that miss | 62 of 1,378 | 45 of 1,242 |
| Shots of fair weather with a doubt | | 0 of 61 |

### Second looks read the minute before

A second look saw ten seconds of the arrays near a report, so it took a shower's or a chorus's strays for rare. Now one whose sounds explain under half of
their district's reports is made again, with the minute before. Looking twice costs nothing where the first look finds nothing, as it nearly always does in a noise.

By itself that removed the birds' runs of `thin-chorus` 8013, and one of the two ghosts of `drizzle` 8013. The other had 11 drops, 6 of them called shots,
and a semi-major of 1.7 km. So in a noise a fix of over 500 m is dropped if its labels disagree, and is otherwise doubted.

At first the second result replaced the first whole. That seemed to cost one saw in 45 its position, but on fresh seeds it cost 5 of 9: a vague saw that has sounded
for a minute gets few lines, or none. So the first look's saws are kept, and say `noise` if the longer look finds no run at their arrays. All 9 are located again.
The table above is from before that mend, which brought back 3 lines that mix saws.

Fresh seeds also had a live ghost of 8 drops, all called shots, in a drizzle's first seconds. Any quiet site's bang of so few reports and over 500 m is now doubted,
which takes in the first lines of 4% of a new site's real incidents. Their alerts do not wait.

One live run of birds, of kind `other`, has no doubt in the 10 worlds of a chorus.

### Storms

A peal is found from counts alone, in steps of 5 s. In 17 worlds with thunder, some of them over flat arrays or in rain, peals covered every flash but
4 of 33 in each of three. In 37 worlds of rain, birds, engines, rifles, mountains and flat arrays there was none.

The first version also took a long `duration_s` for a sign. It covered those 4 flashes in one world. It was dropped, since a detector that reports a
fixed length would have made every loud shot its own storm.

A new leader first took its own start for a peal, once its reports ended, and its revisions broke an order rule from a stale view of the feed.
The tests of takeovers and parts found both.

Counts alone took any loud bang labelled `other` for a peal, and doubted the next ten minutes of shots. Now the reports that a located bang among the arrays explains do not count.
On a live province, false peals then stalled cores for 0.5 to 3.6 s, some 20 s after traffic began. We did not trace them. A part that loses ground hears its arrays fall silent, which fits,
so any change of ground now restarts the count. Ground with over three located bangs in a step has no peal of labels either. A storm's last peals are in the checkpoint.

False peals were still thought rare, and a thing of busy parts. They came most on ground between quiet and busy: six `offpeak` worlds of 1,000 arrays and 25 minutes had 90.
A bang explained nothing unless one of its signs in that cell and step was within 300 m of it, and its echoes counted against it. Now it need only lie among the arrays, or be sharp and within earshot of them, and it explains 0.7 s of echoes.
With true bangs for located ones, the two of those worlds that had not served for tuning went from 37 false peals to none. In a whole site of 800 arrays, the lines that said `thunder` fell from 182 of 12,378 to none.

Every real shot of a storm says that it may be thunder, which was 28 of 28. Telling the plain ones apart is what the locator's vetoes already try.

### Weak lines

These are first lines on the true map, with at most four reports. Each cell gives the ghosts that are marked, and the real sounds whose first and last lines are.

| Log odds under | `islands` 31002, 26 ghosts | Two reports in five false, 14 ghosts | `fernmoor`, 1 ghost |
|---|---|---|---|
| 4 | 19; 4.4%, 0.9% | 11; 7.6%, 2.1% | 1; 1.0%, 0.2% |
| 5, which was chosen | 21; 7.7%, 1.3% | 12; 12%, 2.7% | 1; 1.7%, 0.4% |
| 8 | 26; 25%, 3.9% | 14; 43%, 5.7% | 1; 8.1%, 1.8% |

[Holding such lines](bugs/chance-triples.md) broke the promised wait, so only their alerts wait. That is over a second for 0.5% of `fernmoor`'s sounds, and 1.9% of those on islands.

### Saws

The ghosts among saws had never been traced. All that we looked at mix two or three real saws, 120 to 260 m apart, whose bearings rough headings cannot tell apart.
Each array's bearing then jumps from one report to the next, and a heading's error drops out of a jump. Judged line by line, that left 3 of the 5 ghosts of `saws` 8012
unmarked, since a line may have few repeats. With the odds carried from line to line it leaves 1. About 2% of the lines of a lone saw are marked too, and are widened for nothing.

The first version ran that test after the fit, and moved each line's time by up to 7 s, since it used the line's own source as room to work in.

### Detectors that fire twice

Half of a real second shot's gaps were within 3 ms of their median in 9 pairs of 10, and those of retriggers were 3 to 60 ms from it. The bar is 6 ms.
At first only a first fix could gain the mark, against its incident's sharpest event. That left 4 of 14 doubles unmarked.

Pooling the gap over arrays in the calibration was not built. It would remove the second events, and not only mark them, but would take weeks of a quiet site's shots to be sure.

If every array fires again at exactly one gap and level, the reports are those of a double shot, byte for byte. No answer can tell those two histories apart,
until [several incidents in a row](marking-what-may-be-wrong.md) have been so. The test that asked for one event there was removed.
