# Detectors that are deaf for long hide the second of two close shots (open)

- **Found by** an independent test of field conditions (by a model), beside the bug in which two guns were merged as copies.
- **How it showed.** Two guns fire within 0.3 s, and each detector is deaf for 1 s after a report. 1 of 73 shots is never published with the guns
  200 m apart, and 19 of 75 at 120 m. Live it is 15 of 75, so the backlog is not the cause.
  Since the fixes of `shot-taken-for-an-aircraft.md` and its neighbours none is lost at 200 m, but 13 of 75 at 120 m and 10 of 59 at 60 m are.
- **Cause.** The arrays that reported the first shot are silent on the second, and their silence is excused only within their dead time.
  The locator takes that to be 0.1 s, learns it slowly and only up to 0.4 s, and starts afresh in each sweep. The second shot's four to seven reports
  are then left free, or join the first. With a true dead time of 0.1 s, none of 80 is lost at 120 m or at 60 m; with 0.4 s, 2 of 79 and 14 of 68.
- **Tried.** Giving a sweep the longest dead time from the start: of 53 exact pairs at 120 m, 1 was lost instead of 11, and of 28 at 60 m, 3 instead of 16.
  It was not kept. On quick detectors it would also excuse the silence round the echoes of every shot, and round each half of a shot that rough clocks split.
- **What a fix needs.** The calibrator must measure the site's dead time, from the shortest gaps between an array's reports, and store it with the noise laws.
  That would not cure the script that found this, whose detectors have no dead time while the site calibrates.
- **Test.** `test_both_of_two_close_guns_are_located_although_the_detectors_are_deaf_for_long` in `tests/site/test_copies.py` is expected to fail.
