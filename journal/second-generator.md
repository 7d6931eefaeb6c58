# Real forests in the second generator

## The problem

A service that is tuned and judged on one generator can pass by fitting that generator's constants. Release 0.3.0 kept its
promises on both generators and broke them in rain, under rifle fire and on mountains, which neither had. So these
scenarios were written twice. The versions in `bench/second_world` come from a written description of each world and the
folder's format, without reading the first generator, the locator or the calibrator. The laws are textbook physics, and the
ranges are judgement: none was fitted to a recording.

```sh
python -m bench.second_world rain --seed 1000 --out world
python -m bench.second_world fernmoor --with rifles flat --arrays 200 --out world
```

## Choices

| Question | Chosen | The other way, and why not |
|---|---|---|
| Scenario or effect | A scenario is a set of effects, and `--with` adds any to any. `mixed` draws three to five. | One function a scenario cannot be mixed, so a cure for one fault could rely on the others being absent. |
| Random numbers | Each effect draws its magnitudes from a stream of its own. | Drawing from the world's stream would have changed the old worlds. Seventeen of them, covering all seven scenarios, were compared byte for byte before and after. |
| Paths | All sources share the arrays' sensitivities, path biases and reflectors. | Fresh draws for each sort would let a saw and a shot at one spot have unrelated errors. |
| Hints | Level (60% of seeds), length and gateway (50%), heartbeats (35%) and thermometers (80%) come and go independently. | The old scenarios tie them to the seed modulo 3, so one hint could stand in for another. |
| Rain and dead time | Drops use up the detector's dead time, so a downpour also deafens it for about half the time. | Adding false lines to a finished recording leaves every real report in place, which no detector does. |
| Flat arrays | The fit gives x and y, and firmware takes z as the root of what is left, or as 0. | Taking the absolute value of a good z keeps a precision that four microphones in a plane do not have. Near the plane, 2° of noise becomes 15° of elevation, and air at 30 °C alone adds 10°. |
| A saw's directions | Nearly two thirds of the variance that reflections add is fixed for each saw and array. | Independent errors would reward an ellipse that shrinks with every report. |

## What each effect draws

| Effect | Model |
|---|---|
| `rain` | A downpour of 55-90 s at 4-6 false reports a second, with ranges at 60-95%. Traffic then falls to 10-25%, and steady rain brings 10-50 times the dry false rate (at most 2.5 a second), with ranges at 45-60%. 45% of downpours and 15% of steady falls are cells that drift at 6-18 m/s. 10-40% of drops are rhythmic drips from three fixed directions an array, which outlast the rain by up to 30 s. The spell includes that tail. |
| `rifles` | 40-85% of shooters. Bullets leave at 620-980 m/s, slow exponentially, and stop within 80-1,200 m, in the ground, or at Mach 1.05. The shock leaves where the bullet closes on the array at the speed of sound, and carries 320-480 m. The blast is 2-6 dB louder ahead, and up to 12% of guns are suppressed. 15-70% of arrays hold off for 0.3-1.2 s after a crack. |
| `saws` | 0.2-0.6 running at once a km², for 1-5 minutes, 12 dB quieter when idling, and in half of the seeds sometimes 120-400 m apart. An array reports every 2-6 s, on the dot or loosely. `duration_s` is that wait, or says nothing. On some paths an echo usually wins. |
| `sky` | Motorbikes at 4-14 m/s, often labelled `chainsaw`. Helicopters at 25-60 m/s, 100-500 m up. One to three flashes a minute, 2-5 km up and 0.2-7 km long, of which 15% go to ground. An array triggers on its nearest point of the channel, on loud bends that all share, and in the rumble. |
| `dawn`, `chorus` | 24-72 singers a km², each with three perches 2-22 m up and a song every 3-16 s, with rests. In 30% of seeds the detector has the label `bird`. |
| `offpeak`, `chorus` | 20-40% of peak traffic from the start. |
| `islands` | Two or three woods. Half of the gaps are 1.5-2.2 km, a quarter 550-850 m, and a quarter are bridged by a strip 175 m wide. 35-50% of reports are false, and directions, paths and echoes are all worse. |
| `steps` | 25-50% of the clocks, scattered or in one district, by exactly or about ±1 s, within 0.1-20 s of each other. A quarter of the seeds step back later. |
| `leap` | All clocks, by ±1 hour, by the 1,024 weeks of a GPS rollover, or by 1-12 years. |
| `mountains` | 600-1,000 m of relief, less where the mean slope would pass 28°. A ridge delays a sound, raises its direction, and takes up to 20 dB. |
| `slope` | 17-23°, with low hills on it. |
| `flat` | All arrays, or 30-80%. Half of the seeds have 200-450 m of relief. |
| `boxed` | 15-100% of arrays have thermometers, 2-5 °C warm about a mean for the site. |
| `strangers` | In a burst as short as the first 2% of the run, or all along. |
| `namesakes` | Two to five pairs. Some are neighbours, some start late, and half share a boot counter. |
| `mirrored` | Every array negates x, or every array negates y. |

## What comes out

Seeds 1000-1019, at the default 150 arrays. A world takes 3-9 CPU-seconds to make and write.

| Measure | Least | Median | Most |
|---|---|---|---|
| False reports a second an array, over the whole site: dry | 0.02 | 0.06 | 0.10 |
| In the downpour | 2.3 | 4.2 | 5.6 |
| In steady rain | 0.43 | 1.5 | 2.5 |
| Arrays that report a sound directly: dry | 13.3 | 13.8 | 15.0 |
| In the downpour | 3.3 | 6.9 | 11.9 |
| In steady rain | 2.6 | 4.8 | 9.3 |
| Arrays that report a song | 0.9 | 1.1 | 1.4 |
| Cracks reported a rifle shot | 2.3 | 3.3 | 4.6 |
| Cracks whose array also reports the blast | 17% | 34% | 44% |
| Arrays that report a flash | 123 | 137 | 145 |
| Height between the lowest and highest array in `mountains` | 572 m | 760 m | 911 m |

## Do the worlds show the faults?

Each was replayed once with ties, on seed 1000, by the service as it stood at the commit "Give the second generator rain,
rifles, engines, birds and faulty devices". No range was changed afterwards. One seed shows that a fault is there, and
not its rate.

| World | What goes wrong | Misses, all revisions | Median final semi-major | Recall, 4 or more arrays |
|---|---|---|---|---|
| `rain` | 21% ghosts in rain | 4.1% | 12.5 m | 99.9% when dry, 98.8% in rain |
| `rifles` | 12% of the shots' ellipses miss, and 4.8% of events come twice | 3.5% | 13.7 m | 100.0% |
| `saws` | 48% of the saws' ellipses miss | 1.5% | 12.6 m | 100.0% |
| `sky` | 57% of the vehicles' ellipses miss | 1.1% | 11.0 m | 99.8% |
| `steps` | 27% of events come twice | 1.2% | 11.1 m | 99.6% |
| `leap` | 45% of events come within 2 s | 0.6% | 14.0 m | 100.0% |
| `mixed` (boxed, flat, saws, strangers) | Ellipses miss | 19% | 14.4 m | 99.9% |

On that seed, `mountains`, `slope`, `boxed` and `flat` miss under 2% with ties; they were not replayed without. `chorus`
starts in 125 s and `strangers` in 83 s, so neither held up the cold start as it has on other simulated worlds. That seed's
strangers come over 330 s. Judge these six on many seeds, with and without ties.

## Not modelled

Engines and birds take a detector's dead time but do not raise its threshold. Rain does not load the radio. There is no
sound of a bullet's impact, no Doppler shift, no refraction, and no stronger wind aloft. The ordinary traffic still has
chainsaw revs with a common onset, so the label `chainsaw` does not tell a lasting source from a bang.
