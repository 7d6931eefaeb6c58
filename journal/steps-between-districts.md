# Steps between districts

## The problem

In three live cold starts of a province, 0.6 to 0.9% of sounds were published twice, and up to 0.53% stayed so. The aim is 0.2%.

## Finding the causes

The cold start of seed 9004 was replayed whole, with 65,000 arrays, and every epoch's versions were kept. They could then be stitched again in seconds,
and any square of ground located with the backfill off, as it nearly is on full machines. Between 180 and 214 s, 59,450 sounds were located, and 403 were left doubled.

| Where the twins were | Before | With stated steps |
|---|---|---|
| On a border within one frame and one part | 33 in three quarters of the site | 1 |
| On a border within one frame, in the busiest quarter, where the replay also split into parts | 85 | 80 |
| Between two frames | 201 | 200 |
| Inside one district | 84 | 83 |

The first guess was a young map that lay tens of metres aside. That was rare. Where two districts shared arrays, they agreed on the level to 1 to 6 m.
The main cause was that **districts touched without sharing any array**. A starting site's margins came only from the screen's edges, and a cut prefers
the places where edges are missing. In the first plan, 43% of the pairs of neighbours across a border were in neither margin. Such a gap has three effects.

1. The two maps stay in separate frames, until another border joins them.
2. Once in one frame, they differ there by 50 to 180 m in height, which no bump closes, and the locator makes two sounds of one.
3. A part's margin is its districts' margins, so two parts that meet at the gap each publish the sounds on it.

The twins of the busiest quarter were gone when 14 km of it were located as one part. Those inside districts were nearly all of two seconds just before the
replay's first epoch, so they may be of the trial's own making. They were not traced.

## What was built

| Change | Its own gain | Its cost |
|---|---|---|
| The stitcher states each step, measured or not, and the arrays beside it get errors that cover it. | The first row above. | The median semi-major and error changed by under 0.3% and 2%. |
| The planner adds a thin margin wherever the map shows a contact with none. | Gaps between placed arrays fell from 457 pairs to none. | Districts read 2% more. |
| The backfill looks again beside any seam that an epoch closes. | With a map 40 m aside, twins left fell from over 0.6% to under 0.2%. | It was not measured at size. A join now owes only the arrays within two half ranges of the seam, where it owed the whole smaller frame, but for up to six times as long a past. |
| A replay redraws its parts' margins as soon as new ground is mapped. | With seed 9101, twins left fell from 0.72% to 0.40%. | The CPU time was the same. |

The screen is also repeated before the first maps, which leaves 8% of the pairs in neither margin.

## On new seeds

Each row is one replay of `province` with eight ties, from its first map on. The sounds from before that were not located.

| Seed; arrays | Second looks | Twins: ever; left | Misses: all; worst area | Recall | Semi-major |
|---|---|---|---|---|---|
| 9101; 30,000, for 68 s, with [a bent map](bugs/bent-map-swings-its-neighbour.md) | off | 0.66%; 0.40% | 1.3%; 15% | 97.9% | 60 m |
| 9102; 14,000 | on | 0.30%; 0.06% | 0.13%; 0.5% | 99.75% | 24 m |
| 9103; 20,000, in two halves | off | 0.28%; 0.05% | 0.12%; 0.65% | 99.0% | 34 m |

## What was not built

- **Closing an unmeasured step in height by the slope of the ground.** In mountains that would add errors of 100 m. A stated error cannot.
- **A search of the feed for twins alone,** in place of a second look. It might cost a fifth as much, but needs a queue and a checkpoint of its own.

## What remains

Two frames that share no array cannot know of each other's sounds. Their twins stand until the frames join and the backfill has time for the seam.
A part now draws its margin by the map, and a margin that widens has its twins sought at once: see [the cold start](a-cold-start-on-full-machines.md).
A four-hour `rollout` in three small districts had 1.41% of its sounds published twice, against 0.17% uncut. None stayed so.
