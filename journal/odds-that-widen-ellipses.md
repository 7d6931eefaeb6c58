# Letting the checker's odds widen ellipses

**Problem.** The checker had one answer, to withhold a district, and gave it at one threshold. Below it a slight fault left ellipses missing for minutes. At it, one sound or the last
bit of a time could decide. Other thresholds and caps had only traded one against the other.

## Which odds

Two sums over 24 neighbours were logged at every look, for 150 arrays.

| Highest nats | Well `mountains` and `camps` | Shift of 20 m | Stretch of 8% | Slit of 150 m | Bend of 60 m | Clocks 60 ms out |
|---|---|---|---|---|---|---|
| Too few sounds heard on time | 4, 5 | 2 to 7 | 7 to 14 | 7 to 12 | 0 | 2 to 6 |
| Too many heard off time | 5, none | 13 to 38 | 12 to 25 | 17 to 29 | 9 to 16 | 9 to 16 |

The first was tried first, from 4 nats. Ridges and blends raise it, so it grew the median ellipse of `mountains` 52002 from 39 to 46 m and of `camps` 52003 from 18 to 21 m, and it never saw a bend.
The second is used, from 6.5 nats, and leaves both worlds as they were. The doubt is held for 100 reports, because clocks soon follow a slight fault and hide it.
One array counts for at most 3 nats. Without that, single stepped or moved arrays widened whole districts, and took the median ellipse of `churn` 52003 from 14.9 to 15.2 m.
The cap changed the shift, stretch and slit below by at most 0.1.

Misses in a whole run of `bench.corrupted_feed`, in percent, on seeds 11 and 12. Recall was at least 99.9% throughout.

| | Shift of 20 m | Of 40 m | Stretch of 8% | Slit | Clocks | Bend of 60 m |
|---|---|---|---|---|---|---|
| Before | 0.2, 3.9 | 0.7, 1.4 | 1.9, 1.4 | 3.8, 3.5 | 0.8, 0.5 | 4.8, 11.6 |
| Widened | 0.1, 1.0 | 0.7, 1.4 | 1.5, 1.1 | 2.6, 3.3 | 0.4, 0.4 | 4.6, 11.6 |

Most harm comes in the first 15 s, before any look, or is twins, which no ellipse cures. Widening round a proved fault as well gained nothing, and was taken out.
A bend is wrong most where it strains least, so it needs [another measure](a-bend-from-residuals.md). A fault in rain stays open, since there are no odds to go by.

## Verdicts that rounding decided

| Verdict | Cause | Change | Gain |
|---|---|---|---|
| A district is warped | One sound's hearers were added up as independent. | A sound counts for at most 8 nats, the odds against its being misplaced. | No one sound raises the alarm. |
| A district is deaf | Runs of misses had to reach 14, and each chance match ends a run. One mirrored district stayed at 2 to 13 for 15 s, while its shortfall stood at 8 to 14 nats. | A shortfall of 10 nats will do too. | Six mirrored districts were out after 15 to 31 s; now all after 15 s. |
| The same | One look more was 8 s. | A look every 3 s while the shortfall is so high. | By itself it left the slowest at 31 s. |
| A group has come away | A pass that scored under 28 nats was no pass. Passes scored 39 to 81, and a turned district under -50. | Between 0 and 28 the checker waits. | Not measured: 14 restarts at a pass never scored so low. |

## Young frames' twins

- A second frame of 50 arrays was shown at once, but needs 133 sounds before it can prove that 3% are shared. It now waits for them. `offpeak` 41001 went from 1.44% twins to 0.48%.
- A frame was next tried when its arrays' mean reports had grown. One that is founded in a crowd takes in quieter arrays, so its mean halves, and `crowds` 52001 went untried for over 40 s
  with a tenth of its sounds shared. A fall to 0.8 now makes it due. Twins went from 3.3% to 0.5%, and the cold start from 174 s to 94 s.

## Holding a slight doubt only briefly

A well site of 800 arrays reaches 6.5 to 8.5 nats somewhere every few minutes, mostly round one placement. So 0 to 7% of its arrays have a doubt on average, and up to a fifth at times. That is the one allowance of a tied Fernmoor that applies without trouble.
We held a doubt for 12 reports up to 8.5 nats, rising to 100 at 12.

| | 100 reports (kept) | By the odds |
|---|---|---|
| Median final semi-major: `fernmoor` 321; `churn` 322 | 14.2; 15.2 m | 13.7; 15.1 m |
| Their misses | 0.11; 0.23% | 0.12; 0.23% |
| A shift of 20 m, seed 12: misses in the run; seconds of harm | 1.1%; 10 | 3.9%; 128 |
| Seven other runs of that shift or of clocks 30 ms out | 0.2 to 0.8% | the same |

That shift showed once, at 6.9 nats round one placement, just as chance does. The shorter hold brought no world under 15 m, so it lost.

What keeps `churn` 322 at 15.2 m is its ties. Of its 36 m² along the major axis at the end, they give 27, since their phones claim 8 m and one is set aside. Bending and relief give 2.
`churn` 323 has 14.3 m, `fernmoor` 324 has 12.6 m, and three worlds of the second generator with 400 arrays have 11.7 to 14.2 m. All miss under 0.3%, with a recall of at least 99.9%.
