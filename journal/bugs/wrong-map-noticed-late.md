# A slightly or smoothly wrong map is noticed late, or never (open)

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

  With the inherited priors made weak, the first solve straightened the bend, after 121 and 161 s. But every restart would then
  trade a quiet site's weeks of evidence for ten minutes'. The next thing to try is a solve without the priors, on a draft, that
  is adopted only if it differs from them by more than both errors allow.
- **Also open:** Where receipts do not show it, a step of 0.2 s in a quarter of the clocks makes the checker withdraw the
  wrong arrays and then part the frame. A ridge that no sound crosses parts a frame too. Nothing was tried for rain.
- **Mended on the way:** A lag between two banks was believed without being scored against the map as it stands, as a crack is.
  And clocks that step slightly are solved again from the commonest steps, which puts 92% of the next reports within 25 ms, against 91%.
- **Tests,** in `tests/calibrate/test_checker.py`, all expected to fail:
  `test_a_slight_or_smooth_fault_stops_being_published_within_half_a_minute`,
  `test_clocks_that_step_by_a_fifth_of_a_second_are_right_to_30_ms_before_and_after[False]` and
  `test_a_ridge_that_no_sound_crosses_is_no_crack`.
