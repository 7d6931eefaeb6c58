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

## What a spell still broke

These are of the test woods: 36 arrays, with 1.6 sounds a second after three quiet hours. Each cause was found while tracing the one before.

| Symptom | Cause | Change | Effect |
|---|---|---|---|
| A corner array was out of use for a minute or more. | Resection ignored its tie. | An array is first sought at its known place, with that as a prior. It keeps the tie until it is shown, and a vaguer review does not replace the place. | With all these changes, every tied array of twelve seeds was in use within 70 s. Four of 16 seeds had lacked an array at 130 s. Two of the twelve still lack one that has no tie. |
| The estimator set up to eleven right arrays aside in a spell's first 20 s, and took seven for turned in its last seconds. | Until a crowd is recognised, the grid search mixes overlapping sounds. Reports that misfit those counted against their arrays. | Only a lone sound, or one that the locator has told apart, is evidence of a change. | None on the three seeds that showed it. |
| The first solved map was sometimes turned by half a circle. | The ties' rows leave the scale free, and directions show none, so step 1 shrank the map. In step 2 no report holds the poses, so the ties moved them. | Step 1 holds the ties' similarity, and step 2 has no ties. | Step 2 had scaled the map by -0.95 to 3.7 on 15 seeds. With step 1 mended that was 1.2 to 1.6, and with both 0.99 to 1.00. |
| Two seeds of 12 renamed the frame, and `z` jumped by 50 to 95 m. | The two steps' level is arbitrary, and a frame kept its name only within 50 m of the old level. | Their epochs are raised to the level that the frame had. | Both keep the name, and the level within 2 m. |
| Arrays that were moved one way and tied again left ellipses of 200 m. | New ties that share a shift were doubted until the operator explained them. | The doubt ends when sounds fit those arrays at their new ties together with four at old ones. | The ellipses are 12 to 25 m. A new survey with an offset is still covered. |
| The shots from before a spell were forgotten. | A patch kept its newest 60 sounds. | Up to 15 places go first to sounds that no other followed within ten minutes. | The shot is kept. |

To let the estimator keep the map until the two steps had every array, for up to 30 s, also ended the gaps. But the two steps then took over after 60 s or more in most seeds, where they take 30 to 50 s. It is in `not-shipped/waiting-for-the-last-arrays.patch`.

A third of the arrays moved one way during the two steps' own time still renames the frame, and widens ellipses to 150 m for about 20 s.
