# A queued shot from rebooted arrays was dated by its receipt

- **Now.** Such a shot's [bounds](../time-as-an-interval.md) reach back to the last delivery before the reboot, until its arrays have shown a steady lead. With stated ages its `time` is right from the first line.
- **Test.** `test_a_queued_shot_from_arrays_that_all_woke_in_1970_is_within_its_bounds` in `tests/site/test_time_bounds.py`.

## Up to release 0.5.0

- **Found by** an independent test of the calibration's changes (by a model).
- **How it showed.** A quiet site's uplink was down for 5 to 35 minutes, eight times. Arrays rebooted in each outage, and one shot was fired. Most of those
  shots were dated minutes late for good, and some stood twice.
- **Cause.** An array's only delivery since a reboot passed for live, and gave it a stand-in. That clock then found the same report prompt, and so outvoted the
  clocks that knew better. A report that no clock read got a pin, even if its array sets its clock at each boot and that said it was late.
- **Fix.** A queue holds up all that passes through it. A lead that is not yet steady is not live if most reports that came with it from nearby were late, by clocks that rest on other
  deliveries (`clocks/repair/queues.py`). Its stand-in is withdrawn, and its reports stay owed. A clock that is set at each boot has a say in whether a lone sound came promptly.

| Of 16 shots, 8 of them queued: misdated, doubled, not located | Before | After |
|---|---|---|
| All clocks restart at 1970 | 7, 0, 0 | 0, 0, 0 |
| The same, and all reports come within a second | 7, 3, 0 | 0, 0, 0 |
| Two in five do | 5, 3, 0 | 0, 0, 0 |
| All are set to within 3 s at each boot (two worlds) | 3, 1, 0 and 1, 0, 2 | 0, 0, 2 and 0, 0, 3 |

- **Cost.** The shots that were not located had under three arrays that delivered again before their next reboot. A live delivery amid its neighbours' backlogs waits for its array's next.
- **Open.** If every clock restarted at 1970, nothing says that the shot is late until three of its arrays deliver live. It is published with the time of its receipt, and corrected then.
- **Test.** `test_a_queued_sound_from_arrays_that_have_rebooted_keeps_its_time` and the next in `tests/calibrate/test_lone_sounds.py`. The open case is expected to fail.
