# A slightly or smoothly wrong map is noticed late, or never (partly fixed)

- **Found by:** The project's own benchmark of corrupted maps, `bench/corruptions.py`.
- **How it shows:** In 14 kinds of corruption on four groves of 160 arrays (seeds 21 to 24), wrong arrays stop being
  published within 30 s in 41 of 56 runs. A slit takes 24 to 72 s. A district 60 ms out was unseen after 90 s in two runs of
  four, and a smooth bend of 60 m after 300 s in both of two.
- **Cause:** Only the sounds that cross a fault show it, and a slight one leaves most of their reports matched. A bend has no
  edge, so only a solve sees it, and a resumed map's priors hold it against the solves until they are outgrown.
- **Tried:**

  | Change | Within 30 s, of 56 | Over 60 s | Mean, s | Why it was not kept |
  |---|---|---|---|---|
  | None | 41 | 4 | 25.2 | |
  | Rounds every 4 s, not 8 | 46 | 5 | 24.9 | The calibrator listens twice as often, and the slow cases stay slow. |
  | Examine a conflict after 5 reports, count 1.5 sigmas as on time, and raise a slump at 8 nats | 41 | 2 | 24.2 | As many runs got slower as quicker. |

- **The bend is now straightened by the first solve.** Weak priors would trade a quiet site's weeks of evidence for ten minutes' at every restart. So the frame is
  also solved without them, once it has 30 observations an array, and they are given up only if half the arrays move by twice what both errors allow.
  That figure was 0.5 to 0.8 for right maps, 2.8 to 4.3 for a bend of 30 m, and 5.0 to 6.8 for 60 m (seeds 21 to 23). The 60 m bend goes after 113 to 145 s, where it took
  292 s or was still there at 320 s. It costs a second solve while priors last, and is skipped for solves of over 300,000 observations. How far the solve *with* the priors
  moves the arrays tells nothing: 0.8 to 1.0 sigmas for a right map, and 1.0 to 1.3 for a bent one.
  Test: `test_a_smooth_bend_from_before_a_restart_is_straightened_by_the_first_solve`.
- **In rain** misses are excused, so a fault mostly waits for the downpour to end. On `rain` with 100 arrays, seeds 1 and 2, corrupted 50 s before a downpour's end:

  | Seconds until it is no longer published | Shift of 200 m | Of 40 m | Turn of 90° | Most sound arrays out of use |
  |---|---|---|---|---|
  | After the downpour | 15, 23 | 47, 49 | 15, 23 | 79 |
  | In it | 15, 73 | 73, over 150 | 64, 65 | 15 |
  | In it, with no miss excused | 15, 49 | 23, 74 | 15, 33 | 71 |

  Excusing none is quicker, but only two of six runs more meet 30 s, and a downpour leaves right arrays deaf half the time. It was not kept.
- **Ellipses are now widened** where there are odds on a fault but no proof: [odds-that-widen-ellipses.md](../odds-that-widen-ellipses.md). A bend is [measured from the residuals](../a-bend-from-residuals.md), in rain too.
- **A shifted district in rain stays open.** Two more things were tried in the test's downpour, which drops three reports in five.
  - Keeping an even sample of the misses, 0.25 or 0.6 for each hit, withdrew none of three wrong districts in 100 s.
  - A separate window kept every miss, and judged by the rain's own share of hits, which is 0.46. In 120 s, two districts that were 200 m out reached 3 nats of shortfall, and so did a right map.
    Their conflicts reached 7 nats, where 12 are needed, and no alignment proved a crack. The misses hold too little evidence. A search of the unmatched reports was not tried.
- **Also open:** Where receipts do not show it, a step of 0.2 s in a quarter of the clocks makes the checker withdraw the
  wrong arrays and then part the frame. A ridge that no sound crosses parts a frame too.
- **Mended on the way:** A lag between two banks was believed without being scored against the map as it stands, as a crack is.
  And clocks that step slightly are solved again from the commonest steps, which puts 92% of the next reports within 25 ms, against 91%.
- **Tests,** in `tests/calibrate/test_checker.py`, all expected to fail:
  `test_a_shifted_district_is_taken_out_within_half_a_minute_in_a_downpour`,
  `test_a_slight_or_smooth_fault_stops_being_published_within_half_a_minute`,
  `test_clocks_that_step_by_a_fifth_of_a_second_are_right_to_30_ms_before_and_after[False]` and
  `test_a_ridge_that_no_sound_crosses_is_no_crack`.

## Widening each line by its own and its neighbours' misfit (not kept)

This was tried on a batch of the first 20 s after each corruption, on a grove of 160 arrays (seed 2). It was not built into the stream.
A line's own misfit says little. As the mean of log(1 + z²/4) over its times, it is 0.08 to 0.28 on a right map (10th to 90th percentile), and 0.10 to 0.45 for lines that a slit has put over 50 m out.
Inside a district that is 200 m out it is 0.06 to 0.29, as on a right map.

So it was pooled with the closed sounds within 1 km, and 25 m of sigma was added where that stood clear of the usual. Cells are the share of fixes outside a circle
of their ellipse's minor axis, with the usual error of eight ties added.

| Widened from | Right map: lines widened | Bend of 60 m | Slit | Shift of 40 m | Of 200 m |
|---|---|---|---|---|---|
| Never | 0 | 55% | 73% | 17% | 22% |
| 3 sigmas | 2% | 25% | 37% | 7% | 22% |
| 2 sigmas | 13% | 15% | 31% | 4% | 22% |

That halves the harm of those seconds, but leaves it far over 5%, and widens lines of a right map fivefold for ever. The usual misfit was even taken from this same world.
A shift in rain would gain nothing, since a dry one does not.
