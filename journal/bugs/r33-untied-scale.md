# Without ties, a wrong scale made ellipses miss (covered up to 15 °C)

- **Found by** our own benchmarks, on the third generator.
- **Cause.** Multiply every position and the speed of sound by one factor, and no time or direction changes. Only thermometers and ties know
  that factor, so thermometers that all read high look exactly like a larger site on a warmer day: [unseen-scale.md](../unseen-scale.md).
- **Fix.** The ellipse allows for 15 °C, which is a closed box in the sun, and so also for long paths. It first allowed for 6 °C, as in the table. Any allowance has an
  error that exceeds it, and each degree widens every untied site: `saws` went from 20 to 45 m, at the same misses and recall. Ties measure the scale. See [trusting-ties.md](../trusting-ties.md).
- **Test.** `test_untied_ellipses_hold_though_every_thermometer_reads_high` in `tests/calibrate/test_limits.py`. It has 8 and 14 °C.

| `python -m bench.other_physics` | Misses | Worst kind | Semi-major | Recall |
|---|---|---|---|---|
| `cold-detours`: paths 0.6% long (11 to 15% before) | 0.49% | 0.79% | 27 m | 99.8% |
| `bursts`: fast volleys (5.6% of shots before) | 0.76% | 0.85% | 21 m | 100% |
| `thermometer_shared_c=5` | 0.95% | 2.0% | 21 m | 99.85% |
| `thermometer_shared_c=8` | **39%** | **49%** | 21 m | 99.85% |
| `mixed` 401 to 438 (two over 5% before) | at most 1.9% | at most 3.3% | 20 to 37 m | 99.3% or more |

Eight of those `mixed` worlds still have over 0.5% of ghosts, and seeds 430 and 438 have 3.1 and 3.7%. That is no fault of scale, and was not traced.
They no longer show it: `python -m bench.other_physics mixed` now gives those two 0.16 and 0.26%. The change that cured them was not sought, and the other six were not run again.

## The ghosts, traced (open)

All 38 worlds were run again at e31821f5. Two pass 0.5%: seed 401 has 0.54%, and 404 has 0.95%. In both, two reports in five are false and none has a level.
Of their 44 ghost lines, 43 have three reports, and 24 have only false ones. 25 were retracted, within 5.3 s. So they are [chance triples](chance-triples.md), where the attempts are listed.
`test_few_events_are_ghosts_where_two_reports_in_five_are_false` in `tests/calibrate/test_limits.py` is expected to fail.

**Since.** Most of those ghosts say `may_be: noise`, and the test counts the rest. See [what else a line may be](../what-else-a-line-may-be.md).
