# Detectors that are deaf for long hide the second of two close shots

- **Found by** an independent test of field conditions (by a model), beside the bug in which two guns were merged as copies.
- **How it showed.** Two guns fire within 0.3 s, and each detector is deaf for 1 s after a report. 1 of 73 shots is never published with the guns
  200 m apart, and 19 of 75 at 120 m. Live it is 15 of 75, so the backlog is not the cause.
  Since the fixes of `shot-taken-for-an-aircraft.md` and its neighbours none is lost at 200 m, but 13 of 75 at 120 m and 10 of 59 at 60 m are.
- **Cause.** The arrays that reported the first shot are silent on the second, and their silence is excused only within their dead time.
  The locator takes that to be 0.1 s, learns it slowly and only up to 0.4 s, and starts afresh in each sweep. The second shot's four to seven reports
  are then left free, or join the first. With a true dead time of 0.1 s, none of 80 is lost at 120 m or at 60 m; with 0.4 s, 2 of 79 and 14 of 68.
- **Tried.** Giving a sweep the longest dead time from the start: of 53 exact pairs at 120 m, 1 was lost instead of 11, and of 28 at 60 m, 3 instead of 16.
  It was not kept. On quick detectors it would also excuse the silence round the echoes of every shot, and round each half of a shot that rough clocks split.
- **Fix.** The calibrator measures the site's dead time and stores it with the noise laws (`calibrate/tracking/learn_detectors.py`). Every locator and sweep starts from that.
  True dead times of 0.05, 0.1, 0.15 and 0.3 s were learned as 0.052, 0.102, 0.151 and 0.306 s. In one wide crowd that alone raised recall from 97.5% to 98.0%, and ghosts from 1.0% to 1.2%.
- **Left.** A detector whose dead time grows after the site is calibrated is followed only over some hundreds of reports.
- **Test.** `test_both_of_two_close_guns_are_located_although_the_detectors_are_deaf_for_long` in `tests/site/test_copies.py`, and
  `test_the_epoch_holds_the_dead_time_of_the_detectors` in `tests/locate/test_retriggers.py`.
