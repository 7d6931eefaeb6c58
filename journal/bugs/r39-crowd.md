# Where sounds come eighteen times as thick, one in twenty is not located (open)

- **Found by** our own benchmark of a park, at 91.7% located, 1.3% ghosts and 1.5% twins. That park was not run again. Small sites at its density show the same.
- **Cause.** It is association, and not the map: given the true geometry and clocks, the locator loses as many. Every array then reports so often that three or four
  reports meet by chance. Of sounds that three arrays heard, 57% are located; of four, 85%; of five, 96%; of seven or more, all.
- **Tried.** Odds of 0 or -1 to publish, in place of 2, left the recall at 94.6%, and raised the ghosts from 1.2% to 2.2%.
- **Covering does not excuse it.** The scorer already counts covered sounds as recalled, and their blends as no ghosts.
- **What is lost.** On the true map of the second generator's `crowds` 52002, 764 of the 832 lost sounds were heard by three or four arrays. Only 19% of those 764 gave a report to another line.
  They are the sounds with poor evidence: 16% have a bearing over 20° out, 11% a report with no direction and 14% an onset over 80 ms out, against 4%, 3% and 6% of the like sounds that are found.
- **Tried there**, from 95.5% recall and 0.72% ghosts. A search with no budget and no shortcuts for crowds changed neither. Keeping tracks down to log odds -3 gave 95.5% and 0.77%.
  Publishing at 0 gave 96.0% and 1.25%, which is one ghost for each sound gained. A higher bar would trade the other way: first lines at log odds 2 to 4 are 66 ghosts and 489 true sounds.
- **Test.** `test_sounds_are_located_when_they_come_eighteen_times_as_thick` in `tests/calibrate/test_limits.py` is expected to fail.

Each world has 110 s at Fernmoor's rate, and then 30 s at eighteen times that. Cells give 0.4.0, and then now.

| Arrays, seed | Recall | Ghosts | Twins | Misses | Semi-major |
|---|---|---|---|---|---|
| 60, 6503 | 94.5, 94.3% | 1.6, 1.2% | 1.7, 0.7% | 2.8, 2.6% | 23, 20 m |
| 200, 6503 | 95.8, 94.8% | 0.83, 0.52% | 0.60, 0.45% | 2.0, 1.6% | 26, 24 m |
| 200, 26001 | 94.8, 94.3% | 0.77, 0.63% | 0.32, 0.33% | 1.7, 1.3% | 27, 25 m |

When the crowd covers only thirty arrays of 600, the site's recall is 99.5%, with 0.2% ghosts.

## A second search of the leftovers

We took away every report that a located sound explains, and searched the rest afresh, where far fewer meet by chance. These are the second generator's worlds 54101, with 100 arrays on the true map.
Cells give the lost sounds that were found, and then the new ghosts.

| World | Recall, ghosts | Lost | At log odds 0 | At −1 | At 3, with silence not counted |
|---|---|---|---|---|---|
| `crowds` | 96.4%, 0.65% | 381 | 64, 26 | 67, 32 | 123, 172 |
| `mixed` | 95.8%, 0.64% | 99 | 3, 1 | 5, 1 | 17, 69 |
| `islands` | 99.65%, 0.24% | 13 | 2, 3 | 2, 3 | 6, 126 |

At best a crowd's recall would be 97.0%, with 0.9% ghosts, so both would still miss their targets. Faint sounds gain almost nothing. A `delayed` line for each find would be a false alert as often.
It was not kept.

## Saying so

A region that lost one sound in eight said `healthy`. It now says `unconfirmed`, with the reason `crowded`. `degraded` would have marked every line of
200 arrays `delayed`, though nearly all are in time. A fixed limit of 5 sounds a second and km² missed the worst world, whose detectors are dead for 0.3 s
and so locate fewer. The limit therefore goes by the dead time. The test is `tests/site/test_crowding.py`.

| World, its busiest region | Sounds while `healthy`, and the share lost | While marked |
|---|---|---|
| `deaf-crowd` 8315, third generator | 200, 14.5% | 1,384, 13.5% |
| `crowds` 8314 | 20 or fewer | 4,141, 5.0% |
| `crowds` 8203, second generator | 117, 0.9% | 8,343, 1.3% |
| `crowds` 8313, which is **not marked** | 2,003, 3.1% | none |

One world each of `camps`, `rifles`, `rain` and `spots` was never marked.

That limit missed the world of `test_a_lesser_crowd_loses_under_one_sound_in_fifty_or_is_marked`, in the same file. Its 30 arrays lose 3.5% at 5.5 times the peak.
It is the worst of 20 such worlds at five to eight times the peak, of which the other unmarked ones lost 0.2 to 1.8%. Its map is right to 0.9 m. Of its 20 lost sounds, 18 were heard by just three arrays,
nearly all on the rim, with bearings good to only 2 to 11°. Four of them had a report that came 2 to 4 s late.

Two other signs were tried, and neither tells that world from a well one. One is the share of reports that no line lists, which strays and echoes govern.
The other is the number of lines that end near the bar for publishing. Each row is the last 90 s of that test's world, with 500 to 630 lines.

| Times the peak, seed | Recall | Reports not listed | Most sounds in a square in 20 s | Lines under log odds 6; under 12 |
|---|---|---|---|---|
| 5.5, 6 | **96.5%** | 40% | 49 | 23; 116 |
| 5.5, 8 | 98.6% | 53% | 56 | 16; 141 |
| 7, 9 | 99.4% | 54% | 49 | 23; 118 |
| 5.5, 4 | 99.5% | 45% | 51 | 25; 111 |
| 5.5, 1 | 99.6% | 53% | 55 | 16; 82 |
| 5.5, 7 | 99.6% | 48% | 44 | 7; 51 |
| 5.5, 2 | 99.8% | 42% | 50 | 3; 60 |
| 7, 3 | 99.8% | 50% | 51 | 10; 67 |

The losing world has the smallest share unlisted, so a limit on that share would mark all seven others first.

The limit now also goes by the learned noise of bearings. We ran that world and 50 new ones of 30 arrays, at two to seven times the peak, on the true map.
Six lost over 1%, and the dead time's limit marked one of them. In all six, the most sounds in a square times the middling bearing's sigma in degrees was 184 or more,
so the limit is 166. That marks all six, and 9 of the other 45, all at four times the peak or more. No unmarked world lost over 0.7%.
