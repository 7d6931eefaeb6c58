# A replaced history's retention limit went unnoticed if the site had changed its own more often

- **Found by:** An expected-failure test that was written with the first code to give changes back.
- **How it showed:** A limit of 900 days was neither made nor shown, on a site that had since set 40 and then 50.
- **Cause:** The two settings' counts of writes were compared, and those mean nothing between two logs.
- **Fix:** Each change of the limit records its time, so one that the site never had is known as such, and is shown as a
  fault. A change that release 0.8.0 made still goes by the counts.
- **Test:** `test_a_longer_limit_is_made_or_shown_though_the_site_has_changed_its_own_more_often` in
  `tests/cluster/test_replaced_changes.py`.
