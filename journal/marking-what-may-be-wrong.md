# Marking the lines that may be wrong

## The problem

Some wrong answers had outlasted several tries at a right one. A rifle's cracks and echoes, or a detector that fires twice, make a second event that
looks like a second shot. Two rules that merged such events [lost real shots](bugs/rifle-after-power-cut-stands-twice.md), and were undone.
Two ties fit a mirrored site as well as the true one, and in a downpour no miss can show a shifted district. None of those lines said so.

## Second events

We traced each sound that stayed doubled in 18 worlds of `python -m bench.clock_steps 0.5:1 --scenario quiet --arrays 100`, on seeds 8101, 8103 and 8201 to 8216.
There were 13, in five worlds. The guess that volleys were the main cause was wrong.

| Cause | Sounds | Change | Left |
|---|---|---|---|
| The copies were in two frames of a young map, and so were never compared. | 10 | Lines of former frames are restated first. | 3 |
| The copy came just before the moment to which the step was dated, so nothing was owed a look. | 1 | A live line that shares no array with its incident's sharpest is compared with it. | 0 |
| A volley's gap equalled the step, so the main event held other reports of the copy's arrays. | 1 | None. | 1 |
| A line of three reports, one of another sound, had a semi-major of 1.6 km. | 1 | None. | 1 |

Of the three that are left across frames, one pair has two kinds. The other two are in a recording that ends before its frames have all joined.

Comparing every such live pair merged away one real sound on `crowds` 6100, and no twin. So only pairs over 0.5 s apart are compared.

Seed 7777 of `bench.any_order` had four copies that were 8.7 or 145 s apart. Both are sizes of recorded steps, which is so unlikely by chance that such
copies may share one array. All four are merged. Two stayed while only the steps of the last 15 minutes counted, since one step was dated a day early.

What cannot be merged says `may_repeat` (`site/feed/repeats.py`).

| Rule for a rifle's remains | Extra events marked | Cost |
|---|---|---|
| At most half the other's reports, within 2 s | It missed the first that was tried, which had 6 reports against 10. | |
| 1.5 times its semi-major, within 2 s | 4 of 4, in 576 shots | It marked a line of many volleys in a quiet week with vague clocks. |
| The same within 0.8 s. This was kept. | The four lie 0.18 to 0.43 s apart. | Most of those marks went. |

For detectors that fire twice, marking every quick second shot would have marked all volleys. So the mark comes once three incidents of gunfire in four have one.
A new leader needs about four doubled shots for that, and the first ones go unmarked.

## Untested maps

`unconfirmed` was only for a map from ties. In three quiet worlds each, all 7 lines that slipped rows put over 100 m out had it, and so had all 53 of a survey without its signs.
It is now also set where the ties would agree with their own mirror image, and in a `deafened` region. No ellipse or recall changes.

Marking such a site's regions instead would have raised a lasting alarm for every site with two ties. Widening their ellipses cannot cover another hemisphere.

## Revisions that mix two shots

The gaps of a volley already showed which members seem to be of another shot, but only a very vague line was held back for that. The ellipse now grows with their share.
With the full widening at a third, the worst line of `forest` 4017 still missed: 3 of its 13 members showed, where 6 were of the other shot. So it is whole at a fifth.

| `forest` 4010 to 4017, first and second generator | Before | After |
|---|---|---|
| Misses | 1.2%, 0.1% | 0.7%, 0.1% |
| Misses of the worst week, on which the share was chosen | 5.2% | 2.2% |
| Median first semi-major | 22.1, 16.2 m | 22.4, 16.2 m |
| Median final semi-major | 20.9, 15.9 m | the same |
| Located within 10 s | 98.8%, 100% | the same |
