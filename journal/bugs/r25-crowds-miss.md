# The final ellipses of a busy camp missed 5.1% on the true map

- **Found by** the project's own runs of scenarios.
- **How it showed.** `bench.locator` on `camps` 6112. The whole service already passes on `camps` 2001 to 2005 of both
  generators, with ghosts of at most 0.37%, and `spots` has 0.99% twins: see [crowds](../crowds-and-vague-runs.md).
- **Cause.** In a crowd some of a line's reports are of other sounds a few metres off. They fit too well to be doubted, and
  draw the fix aside.
- **Fix.** The fit's variance grows by 0.3 for each unit of crowding. Final misses fell to 3.4%, and the median first
  semi-major there grew from 15.9 m to 17.2 m. With 0.15 they were 4.1%.
- **Test.** `tests/locate/test_crowds.py`: `test_the_final_ellipses_of_a_busy_camp_hold_even_on_the_true_map`.
