# Voters that the settings no longer listed went unnoticed

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** Five replicas became three without `recover --remove`. No fault showed, and the loss of one machine
  stopped the site.
- **Cause.** Nothing compared etcd's members with the settings.
- **Fix.** Each replica does, and lists such a voter among its `faults`. Removing it unasked lost: while a site grows, the
  nodes that have yet to restart see the new voters in just the same way.
- **Test.** `test_voters_that_the_settings_no_longer_list_are_named` in `tests/cluster/test_members.py`.
