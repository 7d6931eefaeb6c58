# R16, R35 and R36: slight steps, and the time of a quiet site (partly open)

- **Found by:** The project's benchmarks, `bench.clock_steps` and `bench.slow_sites`, and its scenarios in rain.

| How it showed | Cause | Fix | Test, in `tests/calibrate/` |
|---|---|---|---|
| R35: a quiet site that restarted often drifted by seconds a week. | The check of its time began again at each restart. | A restarted calibrator reads 20 reports an array, however old, and counts the wait from the first. | `test_quiet_clocks.py`: `test_a_site_that_restarts_every_two_hours_still_checks_its_time` |
| R36: all clocks stepped back by under 4 s, and the shots until the next check kept wrong times. | The check shifted the site's time, past and all, and corrected no event. | It is mended as a step, from its own moment, once heartbeats or counters show it. | `test_clock_runs.py`: `test_a_slight_step_back_of_all_clocks_is_mended_from_its_moment_and_leaves_the_past` |
| R36: clocks that were lost in rain came back minutes after it. | A failed search waited for 15% more reports, and rain had sent thousands. | A clock is sought again every 20 reports. | `test_clock_runs.py`: `test_a_clock_that_was_lost_in_rain_is_found_soon_after_it` |
| R16: steps too slight for the receipts left sounds published twice. | No report is in both copies. | A sweep merges copies by their arrays. | `../site/test_copies.py` |

**Left open**

- R16. With half the clocks stepping by 0.05 to 0.1 s, none is left twice, before or after. On `quiet`'s slow radio a step of 1 s
  in the cold start leaves 0 to 9.6% twice, 2.4% on average, against 5.8% before (`python -m bench.clock_steps 0.5:1 --scenario quiet --arrays 100`,
  seeds 1 to 6). Recall was 94.6% on average, against 98.2% at 40e3c2e. That was chance: on seeds 7 to 18 both have 96.9%, and each has a world
  near 84%. In the two worlds that were traced, the recording ends while the clocks that were withdrawn as doubled are still being found, or their arrays wait for a solve. With the step
  at 300 s of 1,200, recall is 98.5 to 100% on seeds 1 to 6, and 0.2 to 4.2% are left twice. Copies in a volley are not merged, since each array has then heard several shots.
  `test_clocks_that_step_by_a_fifth_of_a_second_are_right_to_30_ms_before_and_after` in `test_checker.py` is expected to fail where receipts do not show the step.
  So is `test_a_step_of_a_second_on_a_slow_radio_doubles_and_loses_no_sounds` in `test_limits.py`, where 35% are published twice and 6% left so.
- R36. A slight step back of all clocks that neither heartbeats nor counters show passes for a slower link: see `slower-backhaul-moves-time.md`.
  In the second generator's `mixed`
  1002, 59 clocks were lost in rain. 80 s after it 32 were still missing, against 44 before. Their directions are used meanwhile.
  A clock that locks on the wrong shot of a volley after a silent day was not worked on. In three draws on `grove` none was out after 30 s.
- R35. With a few sounds a day a time can still be a second out. `bench.slow_sites` was not run again.

**Since release 0.5.0**

- R35. A line's [bounds on its time](../time-as-an-interval.md) allow for that second. In three `forest` worlds none missed, and their median width was 1.1 to 2.3 s. Two live copies of a lone sound are now merged.
- R16 is as it was. On seeds 8101 to 8106 of the benchmark above, 0.5 to 2.1% are left twice, against 0 to 0.6% in 0.5.0, and recall is 85 to 99.7%, against 89 to 100%.
  Seed 8103 fell from 96 to 85%. It has the same recall with the new merging and pins switched off, and the cause was not traced.
- R16. Such a step is now [found by its twins](../steps-found-by-twins.md). That entry has the figures, and what holds seed 8103 back.
