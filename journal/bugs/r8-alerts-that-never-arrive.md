# Alerts were given up, or counted as sent, and old ones were never corrected

- **Found by** the project's own records.
- **How it showed.** A tool that was down for over three days lost the alerts of its first days. A webhook that once answered
  410 got nothing until a restart. A paused TAK server, whose kernel still took connections, lost every alert. After new
  ties, incidents over 24 hours old stayed in the wrong place, and those from before the first ties never reached
  EarthRanger.
- **Cause.** Each was a limit chosen to bound a queue or a wait, with nothing behind it.
- **Fix.** Nothing is given up for its age. Dropping the limit alone would let 4,000 incidents that a tool always refuses
  block all others, so one that fails while others succeed may still go, to make room. 410 is a rest of 5 minutes. A TAK
  server that answers no ping must close in order after we do; demanding the answer would have cut off plain listeners. After
  the last day's corrections a sweep goes back through history, 100 incidents at a time, with its cursor in the stored place.
  For TAK it stops at the oldest marker that may still show, lest it fill the map with stale ones. The costs: after a very
  long outage, live alerts wait until under 4,000 older ones are left. A leader remembers only its own last 20,000 alerts, so
  a correction may send the others again unchanged.
- **Test.** `tests/connectors/test_nothing_is_dropped.py`, and `test_incidents_are_corrected_in_rangers_tools` in
  `tests/web/test_restated_history.py`.
