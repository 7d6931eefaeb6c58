# What the fixes of 0.5.0 cost

`soundfix replay --ties --workers 1` on `fernmoor --uneven --duration 200 --seed 8301`, on a 32-core machine, in turn.

| Commit | CPU, s |
|---|---|
| e3adc93 (0.4.0) | 64.2, 66.6, 64.8 |
| e62029f | 68.2, 68.7, 68.7 |

`python -m bench.service fernmoor --duration 30 --lead 30 --clients 200` ran beside each. On 0.4.0 acknowledgements took 25 to 26 ms
at p99. On e62029f its nodes were not ready in time in any of the three runs, so the live cost is not known, and those replays had
less beside them. Each bug's file gives its other costs.
