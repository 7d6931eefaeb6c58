# What the fixes of 0.5.0 cost

The two commits ran in turn, three times each, on an idle 32-core machine. Each bug's file gives its other costs.

`python -m bench.service fernmoor --duration 30 --lead 20 --clients 200 --seed 7`, in ms:

| Commit | Acknowledgement: p50; p99; worst | Newest report to client: p50; p99 | CPU of the whole run, s |
|---|---|---|---|
| e3adc93 (0.4.0) | 14.5, 14.0, 13.2; 25.9, 25.8, 23.4; 43, 59, 50 | 21.2, 20.8, 19.5; 37.7, 39.7, 33.6 | 147, 141, 140 |
| e730dbb | 16.8, 15.4, 15.9; 29.9, 28.6, 28.7; 79, 83, 104 | 24.6, 22.4, 23.3; 42.2, 41.9, 41.0 | 168, 147, 147 |

A core process holds 360 MB, against 315.

`soundfix replay --ties --workers 1` on `fernmoor --uneven --duration 200 --seed 8301`:

| Commit | CPU, s |
|---|---|
| e3adc93 (0.4.0) | 64.2, 66.6, 64.8 |
| e62029f | 68.2, 68.7, 68.7 |

The replays of 0.4.0 had more running beside them.
