# During an upgrade a change could be left without its author or receipt

- **Found by** an independent test of the core (by a model).
- **How it showed.** A copy of a keyed change of ties was answered with no `by` or `time`. Two admins could also revoke each
  other.
- **Cause.** The change, its author and its receipt were separate records, sent by the request itself, and nothing ordered
  two changes.
- **Fix.** The whole change is first stored under `pending`, which holds one at a time. Any upgraded node finishes it, before
  its own or within a second. See [guarded-records.md](../guarded-records.md).
- **Test.** `tests/cluster/test_upgrades.py`: `test_a_change_of_ties_that_is_broken_off_keeps_its_author_and_acts_once`;
  `tests/cluster/test_guarded_writes.py`: `test_two_admins_who_revoke_each_other_during_an_upgrade_leave_one`.
