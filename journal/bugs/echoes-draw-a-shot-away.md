# Echoes drew one shot of a volley 100 m from the others

- **Found by** an independent test on three firing points in Pittsburgh that we do not have.
- **How it showed.** The RMS error rose from 4.8 m in release 0.3.0 to 6.2 m in 0.4.0. One shot 40 m out in a hundred is
  enough for that. To get such sites from our six points, we took away a random fifth of the sensors and started anew every
  six tests. Of 860 shots, 0.3.0 put 3 over 15 m out (RMS 7.4 m), and 0.4.0 put 13 (9.1 m). The medians were the same. That
  this is also what happened at the three points is an inference.
- **Cause.** Commit ac2bcd6 moved the bench from six passes of the batch, with laws learned from all the shots, to the live
  service. The bad shots are all among a site's first nine, before it has learned its laws. In a volley, one or two echoes at
  near sensors and the true times of far ones fit a wrong place, which a robust fit never leaves.
- **Fix.** A track with under two directions is also started at the spots of the sounds just before and after it, and the
  better one stands (`locate/associate/spots.py`). On those 860 shots the RMS fell from 10.9 m to 5.1 m, against 5.3 m for plain least
  squares, and misses from 1.0% to none. Trying it only when a track closes gave 7.1 m. On 860 more that were not looked at,
  it fell from 12.5 m to 7.9 m, against 6.7 m, with 2 shots over 15 m in place of 10. A site's very first volley can still go
  wrong as a whole. On three simulated groves with no directions, misses and recall are no worse.
- **Test.** `tests/locate/test_volleys.py`.

## The first volley

In 400 first volleys of the hand-made town, 41% of the lines under log odds 10 missed, 8% of those up to 18, and under 1% of the rest. So a fix from times alone now gains a sigma of 60 m,
which fades out between those odds. That applies to arrays with no directions, where over 30% of reports have an echo, as a new map from ties assumes. Misses fell from 6.6% to 2.0%.
The fixes are no nearer, and in 2 volleys of the 400 every line still misses, where 3 did. Widening in full up to odds of 18 gave 1.3%, but gave 38% of lines an ellipse of 150 m.
The tests are `test_the_ellipses_of_a_first_volley_hold_it_among_echoes` and `test_echoes_do_not_draw_a_whole_first_volley_aside`.

That widening also gave a clean shot on every new map from ties an ellipse of 60 to 150 m, which a rerun of an independent test's scripts showed. Now it needs a sign of echoes: some array must have reported
something else within 2 s of the sound's passing. On 400 new first volleys in the town, 2.0% of lines miss either way. In four quiet forests with no directions, the widening had taken the median semi-major only from 25.9 m to 26.8 m.
The test is `test_a_shot_with_no_echo_is_not_widened_for_any`.
