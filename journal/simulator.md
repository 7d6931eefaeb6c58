# A simulator that the estimator cannot flatter

**Problem.** Every accuracy figure comes from simulation. If the simulator shared the estimator's model, the
figures would show only that the code inverts itself. It must also make 20,000 arrays' reports without holding them.

## Physics that the estimator does not know

The simulator uses no code from `locate/`, `calibrate/` or the model's acoustics, and each seed draws its own noise
laws. It has effects that no straight-line fit absorbs: delays fixed by the path, detours over ridges, gusts, and
reflectors that neighbours share, so that three echoes can agree on a ghost.

Path bias had two candidates. One independent draw for each pair of source and array is simplest, but a chainsaw that
strays a metre would get a fresh bias, and a camp's errors would average out. We used a smooth random field for each
array, with features about 150 m across. It needs no table of paths, and nearby sources share their error.

| Timing error of shots | Between paths | Within a path |
|---|---|---|
| Pittsburgh live-fire recordings, in a city | 11.6 ms | 4.1 ms |
| `fernmoor`, seeds 1, 2, 3 | 7.0, 6.7, 5.0 ms | 3.3, 3.6, 3.8 ms |

Ours is milder than the city. That is a guess that trees bend paths less than buildings do; we have no forest
recordings to check it.

Humidity is left out. It changes the speed of sound by up to a few tenths of a percent, and no report carries it, so
it would only add a scale error to every untied map. **Real untied maps will have that error**, and ties remove it.

## Checked against the intended site

Arrays lie at random, 60 m or more apart. A jittered grid would have no gaps, and so hide the slowest 1%.
`fernmoor`, 600 s, seeds 1-6:

| | Intended | Measured |
|---|---|---|
| Sound to the third array, median; p99 | 0.8 s; 1.55 s | 0.79-0.81 s; 1.48-1.69 s |
| Arrays that hear a sound | 5 to 30 | 6-7 to 26-30 (p5 to p95) |
| Radio, median; p95 | 0.25 s; 0.5 s | 0.25 s; 0.48 s |
| Deliveries a second | about 600 | 642-817 |
| Third report in within 2 s of the sound | | 99.19-99.70% |

The load is above the intended 600 because false detections, up to 40% of them all, and repeats come on top of the
sounds' own reports. We kept it. The last row leaves the service as little as 0.19 points before it breaks the promise
of 99% within 2 s. On `grove`, where more sounds are near the edge, that floor is 97.4-99.3%, so no service could keep it.

## A slice at a time

A whole `park` is 5.3 million deliveries in five minutes. The world is made about 1,000 sounds at a time, with a k-d tree
for who is in earshot, and detections and deliveries that fall beyond a slice wait for the next. Only dead time and
counters depend on the report before, so only those two loops are compiled.

| One core | Deliveries | Time | Peak memory |
|---|---|---|---|
| `fernmoor`, 300 s | 0.22 M | 5 s | 259 MB |
| `fernmoor`, 1,200 s | 0.89 M | 11 s | 260 MB |
| `fernmoor`, 4,800 s | 3.6 M | 30 s | 267 MB |
| `park`, 300 s | 5.3 M | 58 s | 300 MB |

## The player

It is open-loop, and waits are counted from when a report fell due. A player that waited for each acknowledgement
would ease off just when the service stalled. A slice of `fernmoor` takes about 0.3 s to make, ten times the wait being
measured, so another process makes the world. The player's own lag is 4.6 ms at p99 (`grove`, three nodes), which is its
4 ms batching, and it is included in every live wait. One player carries all of `park` (525,000 reports in 30 s, to a
server that only counts them) with a lag of 7.3 ms at p99.

The first player had its own failover (commit `acebe15`). It was dropped for `soundfix.client`, so that the live
benchmark tests the code that users get.

## Worlds in which a sound is not one bang, and the hardware is not kind

**Problem.** Release 0.3.0 passed every scenario here, and failed in another simulator's rain, rifles, saws and hills.
Nothing could be mended until this generator failed it in the same ways.

Each new world is an *effect* that any scenario can take, with its own random stream, and not a scenario with its own code.
That gives `mixed` and `--with` for nothing. The old scenarios keep their reports byte for byte (compared on all seven
at 60 arrays; `tests/simulator/test_effects.py` pins a digest of `churn`), so earlier figures can still be compared.

All sources go through one path. A *ray* is a point and time of emission with one listener, and detection, path bias, echoes
and direction errors act on rays. A crack, a saw, a motorbike and thunder differ only in how they make their rays:

- A bullet slows exponentially. Its shock leaves the point where it closes on the listener at the speed of sound, found by
  bisection. A test checks that against the earliest arrival over 8,001 points of the path. A fixed Mach cone would have been
  simpler, but then an estimator that assumes one would be flattered.
- An engine's rays are drawn by time of emission, so the direction lags the source with no equation to solve.
- A saw's rays all take one path, so its bias and its echo repeat, and a hundred reports from one array are worth far fewer.
- Raindrops pass through the same dead time as sounds. Five reports a second therefore take 6 to 10 drops, and cost
  20-50% of the true reports.

A world is only useful if the old service fails it. This is 0.3.0 on seed 1001 at the default sizes, without ties:

| World | Misses; median final semi-major; recall | What fails | In the other simulator |
|---|---|---|---|
| `rain` | 8.1%; 14 m; 84% in rain | 48% of the rain's events are ghosts | 13-59% |
| `rifles` | 3.8%; 11 m; 99.97% | 20% of rifles' first ellipses miss; 18% are published twice | 15-37%; up to 25% |
| `saws` | 1.7%; 11 m; 99.8% | 29% of saws' lines miss; 60% of runs are several incidents | 12-34% |
| `sky` | 2.0%; 12 m; 99.7% | Thunder misses 88%, motorbikes 49% | 90-95%; 66-77% |
| `dawn` | 1.4%; 10 m; 100% | Nothing. Seed 1 has 0.7% ghosts. | No figure |
| `chorus` | 4.2%; 22 m; 97% | 1.8% ghosts. Cold start 464 s; 1,361 s and never on seeds 1 and 2. | 22 minutes |
| `offpeak` | 6.2%; 42 m; 100% | Misses; 3.7% twins. Cold start 295 s. | Up to 12%; 4½ minutes |
| `steps` | 1.2%; 9 m; 99.9% | 14% twins | 14-65% |
| `leap` | 0.5%; 11 m; 46% | Nothing is located after it | The same |
| `mountains` | 5.2%; 12 m; 99.9% | Misses; 5%, 6% and 37% on seeds 1-3 | 18-33% |
| `slope` | 0.4%; 31 m; 99.97% | Nothing. With ties 2.4%, and 7%, 0.8% and 16% on seeds 1-3. | 4-8% |
| `flat` | 1.1%; 12 m; 99.97% | Nothing. Seed 1 misses 7%. | 4-91% |
| `boxed` | 4.1%; 10 m; 99.9% | Final revisions miss 5.9%. Seed 1 misses 19%. | 9-85% |
| `islands` | 1.3%; 13 m; 99.8% | Nothing: it publishes two frames, rightly, as on seeds 1-3 | One torn frame, at 20,000 arrays |
| `strangers` | No lines | Calibration never starts | The same |
| `namesakes` | 0.4%; 12 m; 100% | A shared name stays `calibrated` | The same |
| `mirrored` | 0.6%; 8 m; 100% | Nothing without ties. With them, seed 1 sets all eight aside. | The same |

Two first versions were too kind, and were hardened on seeds 1-4:

- `chorus` began with `dawn`'s birds over 15-30% of peak traffic, and calibrated in 145-202 s. It now has over twice the songs, and
  8-20%. The ratio of songs to shared sounds seems to be what matters.
- `slope` missed under 1.2% on both generators, also at 500 arrays, because the service widens its ellipses there to 16-60 m.
  Arrays that lean 2-8° downhill, as trunks do, change nothing without ties. With ties they tilt the map.

`islands` does not tear a frame at 150 arrays, and `mountains` and `flat` are milder than the other simulator's on most seeds. Their
faults grow with the site, so pass them at `--arrays 800` too, and try `park --noise 1.5` for a tear. We have not run those.

Fernmoor in heavy rain (`rain --arrays 800 --duration 200`, seed 1001) plays to a server that only counts with a lag of 6 ms at p99.

## What we got wrong

- The outage in `churn` first covered 25% of the arrays. With four regions, such an area can straddle them and leave
  none mostly unreachable, so that `degraded` goes untested. It is now 35%.
- A test assumed that a perfect service has a rebooted array back in use within 10 s. In its world the array heard
  nothing for 17.7 s. Recovery time includes the wait for a sound, so the table holds the median to the target and
  quotes the 90th percentile beside it.
