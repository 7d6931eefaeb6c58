# A step in height along a border had sounds published twice

- **Found by** `bench.districts`, and by an independent check (by a model) of a live site.
- **How it showed.** On young maps 1 to 2% of the sounds on borders came out twice, against 0.15% inside.
- **Cause.** A district's heights bow by tens of metres, which no similarity takes out. Each of six doubled sounds had a step of 13 to 30 m among its hearers, and clocks that agreed.
- **Fix.** The stitch adds smooth bumps to each district's heights, so that neighbours meet half way. A province's median step fell from 15 m to 6 m, and two parks' doubled sounds on borders from 15 of 1,045 to 2.
- **Not covered.** A young map that lies tens of metres aside from its neighbour's can still double sounds, and they are [not looked at again once it is mended](mended-map-leaves-twins.md).
- **Test.** `test_bowed_districts_meet_without_a_step_in_height`.
