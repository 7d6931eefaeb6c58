# Keeping a trial as the real site shut out the real site's admins and rangers

- **Found by** an independent soak test (by a model).
- **How it showed.** After the documented way to keep a trial, the real site's admin and viewer tokens got 401. The command listed none as not working, and replaced none.
- **Cause.** A trial withholds those tokens by deleting them, with a mark. A later restore judged only tokens that had a value.
- **Fix.** A trial's mark now holds the token. A restore of a trial first puts back what the trial withheld, from the mark or from the real site's archive, and then
  judges each as any restore does. The real site's surviving archive counts as a witness. A real restore's marks stay empty, or `--keep-tokens` could
  revive, years later, a token that no admin could see or revoke.
- **Tests.** `test_a_trial_that_is_kept_leaves_the_real_site_its_admins_and_rangers` and the test after it, in `tests/cluster/test_other_machines.py`.
