# In a province's cold start one array was 176 m out, and one area's ellipses seemed to miss

Both were found by a live cold start of `province`, seed 9004, on eight machines. Its feed was not kept, so both causes are inferred from replays.

## The array

- **How it showed.** a7025 was `calibrated` for at least 212 s while it was 176 m out. Its ellipse of about 135 m is that of a provisional placement.
- **Cause.** It stands on very quiet ground, where nine or ten sounds can fit a wrong place, and more take minutes to come. Replays of 95,000 arrays had two more such placements, 162 and 173 m out. The provisional ellipse had been sized on errors of up to 110 m, from far fewer arrays.
- **Fix.** On a map from sounds it is now 300 m, which is about the distance between arrays. No sound's ellipse inherits it.
- **Test.** `test_among_busy_camps_every_array_is_inside_its_ellipse_or_near_its_place`.

## The area

- **How it showed.** In the worst area of 500 sounds 18.9% of the ellipses missed, at a median semi-major of 93 m. Yet its arrays were inside theirs.
- **Likely cause.** It was the bench's. An untied line is judged after aligning its frame by its arrays, and `bench.park` fetched only about a dozen epochs. So the alignment of a frame's small first map was carried kilometres into ground that joined later, where an untied ellipse is only 10 m wide.
- **Evidence.** The replayed districts of that seed were stitched in twelve random orders of arrival. Judged by a map up to a minute old, eight of them had an area with 8 to 33% of its arrays outside a fix's ellipse. Judged by each epoch's own map, the worst area had under 0.5% in all twelve.
- **Fix.** The bench also fetches each untied frame in every epoch that a line cites.

## Smaller worlds

A cold start in a dense crowd made 6.7% of one area's ellipses miss on 250 arrays. [That is fixed](crowd-withdraws-a-right-map.md), but whether the province met it is not known.
No array was ever `calibrated` while over 50 m out in ten fresh worlds of `camps`, `islands`, `offpeak`, `chorus` and `quiet`, so there is still no small case of the array.
