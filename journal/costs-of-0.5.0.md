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

## The later fixes

The same live command, in turn on an idle machine. The later commit is 3b02d25 with the fixes for hills, so it has reserves and the refusal by load.

| Commit | Acknowledgement: p50; p99; worst | Newest report to client: p50; p99 | CPU of the whole run, s |
|---|---|---|---|
| 3c64bd5 | 19.4, 17.9, 18.9; 34.5, 33.1, 33.6; 108, 88, 99 | 28.6, 26.6, 27.9; 49.8, 47.6, 47.1 | 182, 157, 163 |
| later | 16.2, 18.5, 16.4; 28.5, 32.8, 30.1; 44, 57, 93 | 23.5, 27.3, 24.1; 38.4, 46.1, 42.0 | 175, 165, 157 |

So they cost nothing that this run can show. Its worst line took 0.56 s on both.
The scenarios of `docs/results.md` were replayed by that commit too. Their median CPU was 31 s, against 22 s for 0.4.0, on a busy machine and not in turn.
