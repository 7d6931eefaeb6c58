# Five of 240 worlds break a target that release 0.4.0 met (open)

- **Found by** the project's own run of every scenario, on seeds 41001 to 41005.
- **How it showed.** `offpeak` 41001 has 1.44% twins, against 0.56%. The second generator's `steps` 41002 and 41003 have
  1.02% and 1.05%, against 0.86% and 0.98%. `mountains` 41005 has a tied semi-major of 55 m, against 23 m, with 0.18% misses
  against 0.62%. In `camps` 41004 a wrong array stays `calibrated` for 128 s. Five other worlds, whose ellipses missed, now
  pass.
- **Cause.** There are four.
  - *`camps`, first generator.* One array that hears little is placed 315 m out, on five sounds. At 399 s a solve has eight, with a
    sigma of 2.6 m, and the gate shows it as provisional, with an ellipse of 140 m. No rival place is sought before that. The
    review that seeks one waits for the array's reports to double, from 38. It is put right at 528 s, after nine more.
    In 0.4.0 a provisional place passes the same gate.
  - *`offpeak`.* From 168 s to 219 s the cold start has two frames, of about 90 and 50 arrays, and sounds between them are
    published in both. That makes 14 of the 18 twins, and one copy of each is retracted. Release 0.4.0 publishes no second frame
    here, and has those arrays only at 227 s. Twins that are left are 0.08% now, and 0.40% in 0.4.0.
  - *`steps`.* In 41002 36 of the 44 twins are shots in the seconds between a step and its correction, which stepped and
    unstepped arrays each locate, a second apart. Twins that are left are 0.02%. 41003 was not traced. Other seeds show no
    difference between the releases (the table), so these two look like chance near the limit.
  - *`mountains`.* The [cover for an unfolded ridge](r11-r12-r22-steep-ground.md) is new since 0.4.0. Here its median sigma is 22 m,
    before the ties' share, from crest shifts of 14 m. The shots' median error is 6.0 m in both releases, so this map does not
    need it. Others do, and missed 5 to 7% without it.
- **Fix.** In `camps` the array is now `unconfirmed` for all that time, since it misses the sounds round its false place ([evidence-for-states.md](../evidence-for-states.md)). Before that, making that array's review due as soon as it was shown changed nothing: at 461 s it was still
  shown in the wrong place. Asking for more sounds before showing an array would slow every cold start, and was not tried.
- **Test.** `tests/calibrate/test_limits.py`: `test_a_world_that_release_0_4_0_got_right_is_still_right` is expected to fail
  on `mountains`. `offpeak` [is fixed](../odds-that-widen-ellipses.md). The other three are too near their limits, or too long.

| Twins in the second generator's `steps`, tied | 41006 | 41007 | 41008 | 41009 |
|---|---|---|---|---|
| 0.4.0 | 0.28% | 0.45% | 0.60% | 0.53% |
| Now | 0.24% | 0.42% | 0.60% | 0.53% |
