# Aircraft and lightning: the last stray lines

## The problem

In 19 of 80 runs of `sky`, one to three lines belonged to a helicopter or to thunder and missed. With so few lines of those kinds, one
miss breaks the row for each kind. The failures moved from seed to seed with any change, so the aim was to lower their rate.
The lines themselves were of five sorts.

| Sort | Example | What it was |
|---|---|---|
| Two reports from the sky and a stranger | first 8005, second 8009 | Three-report bangs, 0.6 to 2.6 km off, at log odds of 2.0 to 4.6. Nearly all were soon retracted. |
| A revision of what was left | second 8004 | A shot took its own reports back, and the rest were published at log odds of -1.5. |
| A vehicle with an aircraft's reports | second 8011, first 11015 | The aircraft was ended as the twin of a motorbike below it; or arrays beyond its beams pointed over the motorbike. |
| A stroke to the ground | second 5, 7, 8007 | A real bang, fitted 18 to 33 m from a crooked channel, with an ellipse of 20 to 30 m. |
| A helicopter coming into hearing | a hand-made site | A run's first line, from nearly parallel rays, a kilometre short. |

## Options for the weak bangs

These are from the recorded proposals of 18 tuning runs, with 72,000 sounds. A sound counts as lost if none of its lines reached the
odds, which overstates the loss, since odds also rise between lines.

| Ask for higher odds | Delayed / lost, at 5 | At 7 | At 9 |
|---|---|---|---|
| Everywhere | 3.0% / 0.45% | 7.8% / 1.0% | 16% / 1.9% |
| In the beams of an aircraft | 0.7% / 0.11% | 1.9% / 0.27% | 3.9% / 0.50% |
| Where five neighbours point as two members do | 0.3% / 0.04% | 0.8% / 0.10% | 1.7% / 0.16% |
| Within 12 s of a front | 0.07% / 0.01% | 0.3% / 0.04% | 0.7% / 0.10% |

The first breaks recall. The other three were taken together, each with a high bar at first and a lower one after a wait, because
silence undoes most such tracks within a second. Beams alone leave an aircraft's first seconds, before its run is found.

A first version waited 0.9 s for log odds of 8 under every aircraft. On first 8010, where one is nearly always up, that put the share
of sounds within 2 s 1.07 points under the floor, from 0.44. Waiting 0.45 s for 6.5 gave 1.02, so most of that cost remains.

## Strokes

Where reports have levels, a stroke's first six were 17 to 26 dB over a shot's law, and the loudest shot in a thousand was 6 dB over.
Reliability did not tell them apart. Without levels there are only hints, height and range, and they are used only in a storm.
Widening every sound in a storm was rejected: it would take the median semi-major from 13 m to about 50.

A stroke is widened and not withheld, because an explosion looks the same and must be published.

## Deafness

The leader knows nothing of runs that are not published, so helicopters passed for rain. Sending it their reports would have needed a
new kind of proposal. It now counts each report by the cosine of its angle to its neighbours' recent bearings, which is 0 on average for
false ones. On the recorded input of first `sky` 8007, the looks that found a region deafened fell from 12 to 0.

Taking the whole aligned count off put the marking of `dawn` 8006 back by 27 s, because located sounds align too and were counted twice.
With 0.3 of the listed reports taken out of it, the marks there are the same as before.

## Wrong guesses

- **Only tracks of three or four reports need the test.** A track of five, cut to three for its line, got through on first 8010.
  That was first put down to the locator having just started. A rule for its first 3 s did not help, and delayed a saw's first line.
- **A batch need only test a track once.** It kept the name that it got early on, whatever came later.
- **The bar can be set above `publish_odds`.** The second look sets that to 0, so it could publish what the live locator had held.

## The result

The whole service ran on `sky` seeds 11200 to 11219, which were not tuned on, half of them with ties. Figures are medians.

| Generator | Runs that meet every Must | Runs with a missed line from the sky | Misses | Tied semi-major | Recall |
|---|---|---|---|---|---|
| First | 20 of 20 | 0 | 0.26% | 13.9 m | 99.88% |
| Second | 12 of 20 | 4 | 0.38% | 12.5 m | 99.80% |

So the aim of 19 in 20 is missed on the second generator. Its other four failures are two of vehicles' lines (5.7 and 7.5% miss), one of a
wrong array, and one of a region marked `doubled`.

## A second pass: parallel rays, and strokes with no levels

Ten of the second generator's 60 tuning seeds had a missed line from the sky. Each rule was first tried on the recorded lines of 40 of
those and the failing runs. "Lost" again overstates the loss.

| For a few parallel rays | Catches, of 9 misses | Delayed | Lost |
|---|---|---|---|
| Withhold any with a semi-major over 200 m | 6 | 2.4% | 0.33% |
| Withhold those whose bearings lie within 20° | 6 | 3.6% | 0.25% |
| The same, only in a storm | 4 | 2.2% | 0.15% |
| Widen them along the rays, and a little across (chosen) | 5 | 0 | 0 |

Withholding would have used up most of the margin on recall, and a storm's first stroke would still have passed. Widening costs only
ellipses that were already over about 100 m long. With it came the rule for one shared ray, and a wait for very loud bangs. Together they
cured 9 of the 18 failing runs, and 40 fresh seeds (11300 to 11339) then had no missed line from the sky.

Most of the rest were strokes to the ground in worlds without levels, with 5 to 25 reports and 13 to 38 m off. To have enough of them, 32
worlds were made with `GROUND_STROKE_SHARE` set to 1 (seeds 61 to 92). No one sign tells them, but a sum does.

| Sign, on lines of five reports or more | Strokes caught, if 5% of other lines are | If 1% are |
|---|---|---|
| Reliability over the law's | 68% | 51% |
| Height over the ground | 71% | 60% |
| Misfit of the onsets | 36% | 18% |
| Mixed labels | 46% | 26% |
| The first three added (chosen) | 92% | 83% |

Labels were left out, because how often they are wrong differs from one detector to the next. Durations are used where there are any.
In those 32 worlds thunder's misses fell from 28 of 588 lines to 8 of 487, and the failing runs from 10 to 4. The mean recall
went from 99.71% to 99.70%, and the median semi-major from 13.0 to 13.1 m.

### What failed

- **Withholding a bang that no array is near, just as a front passes.** It caught a crag's echo of thunder, and on the recorded lines it seemed
  to lose 0.008%. In whole runs it lost shots of 15 and 17 reports in gaps between arrays, so it was taken out.
- **Holding back only the track.** A track of five is cut to three for its line. Such a line now gets an extent of 130 m.
- **Counting every long report that suits its label against a stroke.** That saved saws that were called `other`, but one short report of an
  aircraft then let its line through. Only another label counts against.
- **Lower odds under an aircraft once waiting would be late.** It is kept, but moved first 8010 only from 1.15 to 1.02 points under the floor.

### The result

Seeds 11400 on were not tuned on, and half had ties. Figures are medians.

| Generator | Runs that meet every Must of right answers | Misses | Tied semi-major | Recall |
|---|---|---|---|---|
| First | 10 of 10 | 0.28% | 14.1 m | 99.77% |
| Second | 35 of 40 | 0.34% | 12.8 m | 99.79% |

All five failures are thunder's, so 19 in 20 is still missed. The 40 seeds before them had none after the first step and one with an early form of the
second. So the rate is about one run in 13, against one in 6 before, and 40 seeds cannot show what the second step gained in ordinary storms.

## Not done

- The five failures have six lines, each just outside its ellipse. Four are strokes of five or six reports with no level, 23 to 101 m off. Two are
  three-report lines, 263 and 559 m off.
- A locator that has just started knows of no aircraft and has few loose reports. On first 8010 a helicopter gets two missed lines in its first second.
- Under near-constant helicopters the share within 2 s is 1.0 to 1.1 points under the floor (first 8010 and 11409, second 11018). Holding only
  tracks with a ray toward the aircraft should cure that, but would let its echoes through. It was not tried.
- A crag's echo of thunder is a real bang at the crag, kilometres from the channel.
- An aircraft's first two reports and a stranger are a ghost like any other. On a hand-made site with onsets of 30 ms, about one
  approach in 50 gave such a line.
- A run is at most 2.5 times as loud as its label's bangs, so a loud helicopter's beams are too faint beyond 2 km.
