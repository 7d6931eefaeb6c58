# Measuring a bend from the residuals

**Problem.** After a smooth bend of 60 m, 5 to 12% of a run's ellipses missed, and the map stayed bent for two minutes. The checker counts reports that are missed or over two sigmas
off time, and a bend leaves nearly all of them inside that. [Widening by those counts](odds-that-widen-ellipses.md) gained nothing.

**Idea.** The residuals' signs hold what their counts lose. A bend turns and stretches each patch of the map, and both are linear in the residuals. A place is out by the integral of that strain,
which is about the strains' scatter times the area's radius.

Residuals were logged from runs on seeds 1 and 2. Cells are the median distance of a patch's strain from the site's, in thousandths, once the map had settled.

| | Stretch | Turn |
|---|---|---|
| Right `fernmoor`, `churn`, `rain`, `rifles`, `saws`, `weather` and `camps` | 0 to 2 | 1 to 4 |
| Right `mountains` | 1 to 5 | 1 to 3 |
| A bend of 30 m, from the first round | 6 to 10 | 3 to 6 |
| A bend of 60 m, likewise | 10 to 18 | 7 to 12 |

Hills give a stretch but no turn, so the turns must agree before anything is widened. A median keeps one wrong district from widening its whole area.

These are the misses in a whole run of `bench.corrupted_feed "bend 60 m"`, in percent. Recall was 100%.

| | Seed 11 | 12 | 13 |
|---|---|---|---|
| Before | 4.6 | 11.6 | |
| Patches of 5 arrays | 1.6 | 4.8 | |
| **Patches of 8 to 16** | 0.5 | 3.0 | 2.4 |

The harm ends after 15 or 16 s, which is the first round that hears anything. Until then 6 to 41% of lines are bad. Both rows also bring the next solve forward, and the two changes were not measured apart.
No bend was reported in 24 right worlds of 12 scenarios (seeds 61001 and 61002, with 60 and 120 arrays), of which one never had a map. Larger sites were not run.

**Test.** `test_ellipses_soon_hold_a_smooth_bend` in `tests/calibrate/test_checker.py`, in dry weather and in a downpour.
