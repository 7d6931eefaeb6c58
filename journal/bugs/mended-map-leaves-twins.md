# Sounds that a young map doubled on a border stay doubled once it is mended (open)

- **Found by** the project's own runs of sites that are cut into districts.
- **How it shows.** While one district's map lies tens of metres aside from its neighbour's, sounds on their border are published twice. The test shifts one of two districts (100 arrays in all) by 40 m for the first 100 s of 200. On `fernmoor` 3 to 6, 1.3 to 5.7% of all sounds are doubled, and 0.6 to 3.8% stay so. With no shift, at most 0.12% stay so.
- **Cause.** The two sides' reports fit no one place. The backfill looks again after a join of frames, a fault of the map or a change to an array, but a map that is mended within its frame is none of these.
- **Frames that are not yet stitched** double sounds too: 2.8 to 12.3% on the same seeds, with the stitch withheld for 100 s. Those twins are retracted when the frames join, and no more are left than with no fault. The second look reaches back a limited number of reports, and a longer wait was not tried.
- **Fix.** None is shipped. In a trial, the backfill looked again at arrays that an epoch had moved by over 20 m. That left no twins on three of those seeds, and 0.24% on the fourth, which confirms the cause. Its cost on a large site was not measured.
- **Test.** In `tests/districts/test_mended_borders.py`, `test_twins_are_retracted_when_a_map_that_lay_aside_is_mended` is expected to fail. The controls and the case of two frames pass.
