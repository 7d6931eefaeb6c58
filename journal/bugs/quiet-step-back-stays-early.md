# A slight step back on a quiet site left hours of shots early

- **Found by** an independent test of new fixes (by a model). It came with the [fix for a slower backhaul](slower-backhaul-moves-time.md), and was in no release.
- **How it showed.** With no heartbeats and a shot every 100 s, all clocks stepped back 2 s. 116 of 204 shots stayed early.
- **Cause.** A lag with no evidence either way was followed only from the check that confirmed it, and a quiet site's checks are hours apart.
- **Fix.** That rule is undone, so such a lag is a step from its start. None of those shots is now early.
- **Test.** `test_a_step_back_with_no_evidence_is_mended_from_its_start` in `tests/calibrate/test_site_time.py`. The undone rule's test is expected to fail.
