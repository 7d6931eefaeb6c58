# After months of rare shots, a step passed for drift and moved the past

- **Found by** the project's test of troubles in any order (seeds 5, 131 and 242).
- **How it showed.** A shot that was read rightly was dated again, 4 to 113 s early, or stood twice, once the forest became busy.
- **Causes and fixes.**

  | Cause | Fix |
  |---|---|
  | Each receipt that set a clock added the silence's wander to the error of its rate, which reached 120 ppm. A step of minutes was then within the clock's error, and became a rate of 40 to 160 ppm. | That error stops at 15 ppm, which is a crystal's before anything is known of it. |
  | A pin was removed if the present clock read its report as late, although that clock was unsure by minutes so far back. | It must be late beyond the clock's error. |
  | Two copies were 4.4 s apart, by clocks that were unsure by 1.5 s. Only copies within 2 s were merged. | A lone pair may be three sigmas further apart. |

- **Result.** Seed 242 passes. Seed 131 has two shots misdated, of four, and none doubled. Seed 5 has five misdated, where it had three. See `steps-in-a-quiet-forest.md`.
- **Tests.** `tests/calibrate/test_long_silences.py`, and `test_copies_that_are_seconds_apart_are_merged_if_their_clocks_are_so_vague` in `tests/site/test_copies.py`.
