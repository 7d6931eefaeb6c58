# Clocks that were set every minute overloaded the calibrator

- **Found by** an independent test of [the new dating of steps](../solving-a-stretch-again.md) (by a model). No release had it.
- **How it showed.** Every clock was set each 64 s, with an error of about 0.08 s. A replay took two to five times release 0.6.0's CPU time, and one fell behind real time.
- **Cause.** Steps of unlike sizes make many groups, and each had its neighbours' reports associated up to four times. In the test's world, dating heard each report 33 times.
- **Fix.** That work has an allowance of 600 reports an array, which grows back by one a second. Four steps of a third or a half of 60 clocks each took 200 to 470, so such a step does not wait.
  Steps that receipts show have an allowance of their own, and need none if a backlog lies across them. Steps that must wait are dated later, the largest groups first. Each report is now heard three times.
- **Test.** `tests/calibrate/test_clocks_that_are_often_set.py`.

These are untied replays of 36 arrays for 900 s. Each cell has release 0.6.0, then the code before the fix, then after it.

| Error of each setting, s | CPU, s | Misses, % | Recall, % | Semi-major, m |
|---|---|---|---|---|
| 0.08 | 35, 147, 50 | 0.14, 0.29, 0.24 | 100, 100, 100 | 99, 87, 95 |
| 0.3 | 43, 192, 75 | 0.30, 0.34, 0.60 | 100, 100, 100 | 70, 63, 65 |
| 1 | 53, 121, 95 | 0.97, 1.05, 0.64 | 99.5, 100, 100 | 25, 25, 29 |

## A backlog waited for the allowance

An independent test of this fix (by a model) cut off a third of the arrays, which each stepped slightly, and then another third, which stepped by 0.4 s. The first steps spent the allowance,
and 28 of 294 shots stayed doubled for over five minutes. A step of over 0.2 s now needs none if over a quarter of its stretch is backlog, and no shot is doubled after a minute.
Exempting slighter steps too had each report of the first test heard seven times. The second test in that file has the case.
