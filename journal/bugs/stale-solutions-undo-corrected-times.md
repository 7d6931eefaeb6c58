# The estimator's solutions moved corrected shots back to their wrong times, and doubled them

- **Found by:** An independent test of wrong clocks on quiet sites (by a model).
- **How it showed:** After a machine's clock was put right by an hour, a shot's revisions were out by an hour, nothing, and an hour again, and some shots stood twice. After a link was 30 s slower for two hours, two live events
  held the same reports in three worlds of eight.
- **Cause:** The estimator keeps a sound's first time after its clocks prove to have stepped, and offered that solution for six hours. The arbiter took each for a correction. An event that is moved away from its reports' times cannot be
  found by them, so the backfill gave those reports to a new one.
- **Fix:** An epoch leaves out a solution if its own clocks read most of that sound's reports over 0.5 s away. In six worlds, sound solutions differed by at most 0.1 s and stale ones by 30 s or more.
- **Options that lost:** Dating the solution anew would keep its sharper ellipse, but has no one answer when only some clocks have stepped.
- **Wrong guess:** The first try had the lead's sign wrong, left out every solution, and passed both scripts. Only a histogram of the differences showed that.
- **Test:** `tests/site/test_stale_solutions.py`.
