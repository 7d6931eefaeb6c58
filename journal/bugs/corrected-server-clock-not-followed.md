# A server clock that was put forward left shots dated early for days

- **Found by** an independent test of new fixes (by a model).
- **How it showed.** The server's clock was put right by 3 s. Hours later 180 of 180 shots were dated 3 s early, and marked
  `delayed`.
- **Cause.** The [fix for a slower backhaul](slower-backhaul-moves-time.md) put any sudden lag under 4 s down to the link. A
  step of the service's clock looks the same.
- **Fix.** That rule is undone, since a slow link misdates shots only while it lasts. They are now dated 0.08 s out, and one
  is marked. The link has since been given the benefit of the doubt for an hour, if heartbeats are regular.
- **Test.** `tests/calibrate/test_site_time.py`: `test_a_lag_that_stays_is_followed_without_evidence`.
