# A trial's revocation cut a real gateway off, one restore later

- **Found by** an independent test of the operator's tools (by a model). It came with [`--trial`](trial-steals-real-uplinks.md), and was in no release.
- **How it showed.** A gateway's token was revoked in a trial. After two real restores on that machine, the gateway got 401.
- **Cause.** A history counted as a trial only of those that had begun before it.
- **Fix.** One that is marked as a trial is one beside every real history of the site.
- **Test.** In `tests/cluster/test_other_machines.py`: `test_a_trial_cuts_no_gateway_off_however_often_the_real_site_is_restored`.
