# Heights got worse in 0.4.0 (fixed), and flat arrays' may be upside down (now stated)

- **Found by** our own benchmarks: a median error of 8.4 m against 0.3.0's 4.9 m, on uneven `fernmoor` 7205.
- **Cause.** A dome. Arrays hang above their sounds, so a solve that holds the two level bends the site: [tied-ellipses.md](../tied-ellipses.md#the-dome).
  With a fitted bowl taken out, 0.3.0, 0.4.0 and the present build have 1.7, 1.4 and 1.7 m on seed 7103; 3.1, 3.3 and 3.5 m on 1; and 1.9, 2.2 and 1.7 m on 2.
- **The commit** is efe18c4, by a bisection on seed 7103 alone: 3.0 m before a69e563 and 2.9 m with it, 3.4 m from bc9befe to fc3d05c, 5.0 m with efe18c4, and 5.4 m in 0.4.0.
  We had blamed a69e563, which adds at most 0.6 m on three seeds.
- **Fix.** 27984a1 holds sounds 3 m below the arrays. One later run of 7205 had 8.2 m and was taken to show no cure, but a single run says little:
  cut at 400 s, that world gives 0.3.0 10.0 m and the present build 7.1 m.

| Tied uneven `fernmoor`, 250 arrays, 700 s | 7205 | 7103 | 1 | 2 | 3 | 4 | Mean |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 5.7 | 3.1 | 4.2 | 1.9 | 2.9 | 6.8 | 4.1 m |
| 0.4.0 | 6.1 | 5.4 | 6.0 | 4.3 | 3.9 | 8.4 | 5.7 m |
| Now | 6.8 | 3.3 | 5.1 | 2.5 | 3.5 | 3.5 | 4.1 m |

- **Upside down.** Turning the ground over changes no report of a flat array, so no sound can tell hills from hollows. Thermometers can, unless there are none or the air
  is inverted. Latitude and longitude do not depend on it.
- **Stated.** Where about six arrays in seven are flat, lines, incidents and exports have `z_unsure`. Leaving `z` out would have broken every program that reads it.
- **Test.** `test_heights_are_marked_as_unsure_where_all_arrays_are_flat` in `tests/calibrate/test_hard_ground.py`.
