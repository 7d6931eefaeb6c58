# While copies flowed, each takeover swept every spared report again

- **Found by** An independent test of the core (by a model), by reading. It has been shown only in a test.
- **How it showed.** A new leader owed the backfill everything since a withdrawal's first spared report, which can be days.
- **Cause.** The checkpoint had only the count of spared reports, and one more copy made all of them seem new.
- **Fix.** It also has the count before the last 32,768 ids. If that still holds, only the rest is owed. A copy of an older report since the checkpoint still makes everything owed.
- **Test.** `test_a_new_leader_owes_only_the_newest_copies_unless_older_ones_have_come` in `tests/cluster/test_copies.py`.
