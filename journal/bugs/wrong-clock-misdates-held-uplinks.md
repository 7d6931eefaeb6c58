# A clock that was wrong while uplinks were held gave them false ages

- **Found by:** An independent test of the clients and connectors (by a model).
- **How it showed:** A node whose clock was ten minutes slow held a shot's uplinks, and restarted with its clock put
  right. Their ages were 600 s too great.
- **Cause:** The time of hearing was written by the machine's clock, which was checked only at reading.
- **Fix:** It is written by the site's clock as last known, or by the machine's if the radio server's stamps agree with
  that. Otherwise none is written.
- **Test:** `test_a_clock_that_was_wrong_while_an_uplink_was_held_gives_it_no_false_age` in
  `tests/connectors/test_hold.py`.
