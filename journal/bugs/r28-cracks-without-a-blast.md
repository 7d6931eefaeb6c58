# A bullet's cracks passed for a bang hundreds of metres from the muzzle (fixed, but for three lone cracks)

- **Found by** a reading of the documented limits.
- **How it showed.** On a hand-made site where no array reported the blast, 46% of the lines missed among rifles, and 65%
  after 200 shots with no bullet. A first fix left 33 to 39% for a bullet that leaves at 1,000 m/s and flies 1,200 m, and up
  to 19% for a short flight on a site with no rifles.
- **Cause.** At first no reading was weighed until two bullets had been traced, the muzzle was sought only within 400 m, and
  the silence round it counted in full. What was left after that had four causes.
  - A bullet that falls to the speed of sound sheds its last cracks from one point, 800 m out, and they fit a bang exactly.
    No fit started near such a muzzle, and the test for a common heading took one angle for all cracks.
  - The chance that no blast is heard was added after the witnesses were asked, so the bullet's other cracks did not count for it.
  - Those cracks had often been set aside, or were held by another false bang, and were passed over.
  - A crack from the edge of the cone passed for the blast, and pinned the muzzle 100 to 200 m down range.
- **Fix.** Every site weighs readings. Cracks alone are fitted from 100, 400, 700 and 1,000 m up range. A reading with one
  blast or none is also weighed with no blast, by all the other cracks, and then covers a muzzle farther up range.

  | Muzzle speed, flight; 400 shots from random places | Lines | Misses | Median semi-major |
  |---|---|---|---|
  | 1,000 m/s, 1,200 m, first rifle | 72 | 1 | 1.9 km |
  | the same, among rifles | 66 | 1 | 1.9 km |
  | 850 m/s, 800 m, first rifle | 51 | 0 | 1.9 km |
  | 950 m/s, 500 m, first rifle | 28 | 2 | 650 m |
  | 700 m/s, 400 m, first rifle | 38 | 2 | 860 m |

  The other shots get no line. In `rifles` 41001 of both generators, on the true map, the rifles' misses went from 107 to 101
  of 4,890 lines, and the median first semi-major grew by 2%. At first the new readings also made a line wait, as the others
  do. That held a saw's first line for over 2 s, so they now count a twentieth towards a wait.
- **Still open.** A site's first bullet may leave three cracks and no other report, which fit a bang as well. From one muzzle
  that was 5 of 360 short flights, and 5 of their 12 lines. A share of 5% for first rifles, a wait from a chance of 0.5%, and
  covering from a chance of 2% each left 3 of the 5, and would cost every site.
- **Test.** `tests/locate/test_cracks.py`: `test_lines_made_of_cracks_alone_hold_the_muzzle`, the two on a fast bullet, and,
  expected to fail, `test_lines_made_of_the_only_three_cracks_of_a_sites_first_bullet_hold_the_muzzle`.

## Covering a first bullet in full

Three reports that fit both a bang and a bullet's cracks are the same input in both histories, so only a wider ellipse for both can help. Covering a reading from a chance of 0.5%, and not 5%,
took that test's misses from 24% to none. But on `fernmoor` 54101, which has no rifles, the 90th percentile of first ellipses grew from 52 to 71 m and from 92 to 123 m on the two generators,
and the 99th from 400 to 840 m and from 570 to 980 m. On `rifles` the 90th grew from 142 to 362 m, for misses of 1.48% in place of 1.54%. Recall and ghosts were the same. It was not kept.

A site with few sounds now does cover a reading from 0.5%, in lines of three or four reports, since it has few of those and cannot learn that it has no rifles.
The test's misses there fell from 8.5% to under 5% (`tests/locate/test_flights.py`). Busy sites are as they were.
