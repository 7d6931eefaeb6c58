# One frame through a busy spell

## The problem

A site with fixes had two maps. Each change between them began a new frame, and lost the places that arrays had left and the clocks of
earlier boots. A site without heartbeats never went back to the estimator. The two steps linked blind on any quiet site with enough strays.
A new site in birdsong waited 90 s for them.

`bench/busy_spell.py` measures all of this on both generators' `field`. Figures are of one seed on each generator, and "lineless" is the share
of a spell's first 20 s's sounds that get no line within a minute.

## Options

| Question | Option | Outcome |
|---|---|---|
| Who holds the past while the two steps run? | Their working map | Not built. A frame with only ended placements would stop the first vote, and a draft has no frame to graft them on. |
| | **A layer that adds it to each of their epochs** | Built, in `tied/legacy.py`. After a restart they hold placements and clocks themselves, and the layer carries only the sightings. |
| How is a frame's kind known? | **A field, with the name's letter as its default** | Built. Stored epochs need no upgrade. |
| What does the estimator do in a rush? | Rest, and give way to two steps that have four arrays in ten | This is what there was. Lineless was 14% on 120 arrays, and 4.5% on 800. |
| | Go on, and give way at nine in ten | 2.7% on 120 arrays, but 15% on 800, where nine sounds in ten were located only after 50 s. It covers about one patch a round, and its work delays the vote. |
| | **Go on up to 200 arrays, and rest on more** | Built. |
| Which reports give the estimator its sightings of a spell? | The busiest stretch | After birdsong that gave 3 sounds and 80 of 120 arrays had no heading. The spell's own lines were then solved again, to 60 to 180 m. |
| | **The stretch with most located sounds** | Built: 76 sounds, and every heading. |

## What each change gained by itself

| Change | Effect |
|---|---|
| A peak's rates for the locator while the estimator rests | On 800 arrays lineless fell from 4.5 to 2.1%. But birdsong on 260 arrays gave six ghosts. |
| Those rates only once the estimator has found a crowd | Those ghosts went, and lineless on 800 arrays rose to 2.9%. |
| A second look uses the laws of its own time | Four more ghosts went. The first busy epoch had looked again at birdsong of four hours before. |
| The vote takes a clock that sounds have set as it is, and not half way to its receipts | On 36 arrays the two steps took over within 40 s in 7 seeds of 8, for 6. The worst array was 5 m out at 90 s, for 12. |
| A new site waits only until the vote has failed | Its map in birdsong came at 22 and 36 s, for 93 and 94. But its first minute had seven or eight ghosts. |
| It begins with a quarter of a peak's rate of sounds | Those ghosts went. With none of that rate, a district at half of a peak doubled a sound. |
| Sites without heartbeats are handed back | Later errors fell from 9.9 and 8.3 m to 4.3 and 5.3, and misses from 14 of 270 lines to none of 50. |

## Wrong guesses

- **The lower first rate was thought harmless with true clocks.** It lost two real shots of 251, so it is kept to clocks from receipts.
- **Arrays that the vote misses were to enter with the estimator's heading and clock.** A corner array was still lost in half of six seeds, since the gate judges its place by sounds alone. The code is in `not-shipped/taught-arrays.patch`.
- **Dead code was expected.** A search for unused names in 36,000 lines found one property.

## Left open

- The two steps are still a second working map, which starts from the estimator's. The trackers of receipts are still several.
- The physics of a report is in `model/measurement.py` alone, but each solver has its own law of errors.
- With no altitudes, a district's level moved by 40 m on the way back, in one frame.
- A replay lists every array, while a node waits for an untied one's second report.
