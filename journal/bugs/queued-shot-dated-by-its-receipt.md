# A shot that waited in a gateway's queue was dated by its receipt

- **Found by** an independent test of the calibration's changes (by a model). It was a regression of 58ecfc8, and was never released.
- **How it showed.** A quiet site's uplink was down for 5 to 35 minutes, and the gateway then sent its queue in order, five reports a second.
  6 or 7 of 8 shots from the outages were dated minutes late. Some stood twice, and half the arrays ended as `clock_stepped`.
- **Cause.** A queue keeps the order of a sound's reports, so their receipts located it. Any lateness of over 100 s was then taken for a step back.
- **Fix.** Lateness is no proof, however great. A lone sound came live only if two of its reports are not late, or their times went back while
  `seq` went on. A pin that was made before any clock could read its report is removed if the sound proves to have been late.
  A clock that reads a report as over a year late has started again, and has no say.
- **Cost.** A real step back of all a shot's arrays is no longer found from that one shot without such proof. See `steps-in-a-quiet-forest.md`.
- **With reboots.** See `queued-shot-after-a-reboot.md`.
- **Test.** `test_a_sound_that_waited_in_a_gateways_queue_keeps_its_time` in `tests/calibrate/test_lone_sounds.py`.
