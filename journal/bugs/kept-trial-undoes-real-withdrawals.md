# Keeping a trial as the real site undid the real site's withdrawals

- **Found by** an independent test of the operator's tools (by a model). It came with [`--trial`](trial-steals-real-uplinks.md), and was in no release.
- **How it showed.** A trial's backup was restored with `--real` in the real folder. A withdrawal, a limit, a retirement and a gateway's new token from after the first backup were gone, and the command said to make again only what was later than the trial.
- **Cause.** A restore took settings from the backup's own log and from later ones. The real site's log was neither, since the trial had forked from it.
- **Fix.** Any real history of the site has the last word over a trial's, on every machine. A trial's mark holds the time until which it knows the real site, and the command gives that time. A trial's backup needs `--real` or `--trial`, or the real site would have stayed marked as a trial.
- **Test.** In `tests/cluster/test_other_machines.py`: the three `test_a_trial_that_is_kept_*`, and `test_a_trial_s_backup_does_not_become_the_real_site_unasked`.
