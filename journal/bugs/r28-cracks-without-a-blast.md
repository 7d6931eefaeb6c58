# A bullet's cracks passed for a bang hundreds of metres from the muzzle (partly open)

- **Found by** a reading of the documented limits.
- **How it showed.** On a hand-made site where no array reported the blast, 46% of the lines missed among rifles, and 65%
  after 200 shots with no bullet. In `rifles` seeds 1 and 2 of both generators, with every shot made the site's first, 8.2%
  of rifles' first lines missed.
- **Cause.** No reading was weighed until two bullets had been traced. The muzzle was sought only within some 400 m of the
  false bang, and only for five reports or fewer. But six cracks from one side fit a bang a kilometre beyond the path. And
  the silence round a muzzle counted in full against it.
- **Fix.** Every site weighs readings, at a share of 2% or more, and one traced bullet resets the share. Cracks alone are
  also fitted from 700 m up range, near their own arrays, with a chance of 5% that no blast is heard. The two figures fell to
  3.3% and 3.2%, and the first lines' to 4.9%. It costs a tenth more CPU on `fernmoor`. Each part alone did little: of 111
  misses with random muzzles, the floor left 42, the unheard blast 31, and with those the far start (at 500 m) 23, the near
  arrays 34, and both 14. At 700 m, both left 8 of 94 lines. A longer ellipse alone left 31. Still open: 33 to 39% miss if
  the bullet leaves at 1,000 m/s and flies 1,200 m (81 to 91% before), and 6 to 15% for a short flight on a site with no
  rifles (78% before).
- **Test.** `tests/locate/test_cracks.py`: `test_lines_made_of_cracks_alone_hold_the_muzzle`,
  `test_one_bullet_is_enough_for_a_site_to_expect_more`, and, expected to fail,
  `test_lines_made_of_the_cracks_of_a_fast_bullet_that_flies_far_hold_the_muzzle`.
