# Steps of all clocks at different moments left sounds doubled

- **Found by** an independent test of the new dating of steps (by a model). No release had it.
- **How it showed.** On a slow radio, every clock stepped back 1 s at its own moment within a minute. In five worlds 6 to 18 sounds stayed doubled, where there had been 0 to 4.
- **Cause.** No array was left as a witness. So [the first pass](../solving-a-stretch-again.md) cut all clocks near one moment, and later passes judged those cuts by the sounds that they had made.
- **Fix.** A step that receipts hide is not dated again without witnesses. Those worlds now leave 0, 1, 1, 2 and 6 sounds doubled, and three new ones 0, 0 and 1.
  Exempting the steps that twins had found left 12 to 18 in three worlds of four.
- **Test.** `tests/calibrate/test_steps_on_a_slow_radio.py`.

## A step forward of all clocks

- **How it showed.** The same test found that a step of 2 s forward on that radio left about seven minutes of sounds late, and outside their bounds. Release 0.6.0 does so too.
- **Causes.** The step is within the radio's tolerance of 3.6 s, so only the next check of site time found it. Meanwhile the radio's learned delays took it in, and became negative.
  The bounds take off the usual delay, so they moved later still, and some did not even hold `time`.
- **Fix.** No delay is negative, so the bounds raise the learned ones until none is. And site time is checked as soon as prompt reports seem to come before their sounds.
  In five worlds with steps of 0.6 to 3 s, none of 18,700 lines is now outside its bounds, and no shot stays misdated. Bounds are 1.7 s wide, as with no step.
- **Tests.** The second in that file, and `test_bounds_hold_once_a_slow_radio_s_delays_have_taken_in_a_step_forward_of_all_clocks` in `tests/site/test_time_bounds.py`.
