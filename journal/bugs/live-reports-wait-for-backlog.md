# Live reports of a clock that was set back waited behind backlogs

- **Found by:** An independent test of disks and clocks (by a model).
- **How it showed:** They were acknowledged after 1.5 s, against 20 ms for a steady array's.
- **Cause:** Each might be a repeat, so it went to the back of the backlog's queue to be looked up.
- **Fix:** Live reports that need a short look-up have a lane of their own, and do not share the backlog's reader.
- **Test:** `test_live_reports_of_a_clock_that_was_set_back_overtake_a_backlog` in `tests/cluster/test_intake.py`.
