# What the fixes of 0.7.0 cost

Release 0.6.0 and commit 6694725a ran in turn on an otherwise idle machine, three times each, with all compiled code cached.
Three of the replays of the method below ran side by side, each with its ties and one worker. Every new run is slower than every old one.

| Replay, CPU seconds | 0.6.0 | 6694725a | Change of the median |
|---|---|---|---|
| Busy | 61.2, 59.3, 62.2 | 84.0, 84.2, 83.9 | +37% |
| Quiet, in fair weather | 11.0, 10.6, 10.0 | 16.7, 15.7, 16.8 | +58% |
| Quiet, with 3 minutes of rain | 40.3, 40.0, 42.0 | 51.3, 50.8, 53.1 | +27% |

The busy replay's cost is not traced. Profiles of it at e31821f5 and 472cb4e9 have about the same calls and time, so it arose before those.

## Commit 501eb3c6

Release 0.6.0 and that commit ran in turn on an otherwise idle machine, three times each, with three of the replays of
the method below. Every new run is slower than every old one, and no cost was traced to one fix.

| Replay, CPU seconds | 0.6.0 | 501eb3c6 | Change of the median |
|---|---|---|---|
| Busy | 64.6, 63.5, 63.9 | 82.2, 85.5, 88.0 | +34% |
| Quiet, in fair weather | 15.3, 10.6, 11.1 | 18.3, 16.1, 16.0 | +45% |
| Quiet, with 3 minutes of rain | 43.8, 39.2, 37.9 | 51.4, 50.9, 49.9 | +30% |

## An earlier commit

Release 0.6.0 (79c7df2d) and commit b6234d1a ran in turn on an otherwise idle machine with 32 cores, three times each,
with no round to warm up. The table gives every run, in order. A replay's figure is its user and system CPU time.

| Measure | Reports | 0.6.0 | b6234d1a | Change of the median |
|---|---|---|---|---|
| Replay of 110 s of uneven Fernmoor, s | 76,699 | 77.9, 62.5, 68.1 | 72.5, 71.5, 71.4 | +5% |
| Replay of a quiet tied site in fair weather, s | 38,733 | 20.2, 10.5, 10.7 | 17.8, 12.9, 14.0 | +31% |
| The same with 40 s of rain, s | 41,899 | 21.7, 14.4, 16.6 | 28.1, 17.5, 19.1 | +15% |
| With 90 s of rain, s | 46,343 | 30.6, 22.9, 24.6 | 28.7, 24.8, 23.4 | +1% |
| With 3 minutes of rain, s | 50,803 | 47.4, 40.6, 42.8 | 52.8, 47.8, 48.4 | +13% |
| With 12 minutes of rain, s | 65,556 | 85.7, 81.4, 81.7 | 95.9, 92.0, 91.7 | +13% |
| Intake by webhook, µs a report | 36,000 | 295, 241, 188 | 273, 218, 269 | +12% |
| Its median wait, ms | | 26, 22, 20 | 23, 20, 20 | |
| Its 99th percentile, ms | | 102, 85, 27 | 100, 28, 30 | |

Only with 3 and 12 minutes of rain is every new run slower than every old one. The first round of replays was the
slowest for both commits, for no cause that was found. In the other two, the busy replay cost 14% and 5% more, and fair
weather 22% and 31% more. The webhook stored every report in every run. The replays' answers were not scored here, each
world has one seed, and no cost was traced to one fix.

## Method

Both commits replayed the same files. In each run, the six replays and `python -m bench.way_in webhook` ran side by side.

- The busy world is from 0.6.0's `soundfix simulate fernmoor --uneven --seed 8101 --duration 110`.
- The quiet worlds have 60 arrays and last 54 hours. They are from `generate(names, 8101, 1, 1)` in
  `bench/quiet_conditions/worlds.py`, with `fair` or `rain` as the name and `RAIN_S` set to the length of the rain.
  They were replayed with `--ties` and `--workers=1`.

## The first fixes alone

Commit 15c50620, which lacks the later fixes for quiet sites, was timed in turn with 0.6.0 in a separate comparison,
also three times each. Its times cannot be set beside those above. The locator alone, intake by POST and the live
cluster were not timed again.

| Measure | 0.6.0 | 15c50620 |
|---|---|---|
| The locator alone, thousand reports a second | 34.8, 34.4, 37.2 | 34.5, 34.7, 32.0 |
| CPU time to replay 110 s of Fernmoor, s | 39.8, 40.3, 39.9 | 43.3, 43.4, 44.8 |
| Intake by POST, µs a report | 132 to 139 | 131 to 137 |
| Intake by webhook, µs a report | 212 to 259 | 226 to 257 |
| Median acknowledgement, ms | 11.2 to 11.9 | 11.4 to 11.7 |
| Three nodes, 130 s of an uneven cold start with a kill: recall | 95.7 to 96.0% | 95.4 to 95.9% |
| The same: ellipses that miss | 0.09 to 0.11% | 0.11 to 0.22% |

Neither lost a report. The replay's 9% was not traced to one fix. The live run is mostly its cold start, so its waits
say nothing.
