# One table's saws used up another table's limit

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** A phone was in one table for saws and another for gunshots. After ten saws, a shot was only counted.
- **Cause.** All tables of one address shared a count. Within one table, saws and shots did too.
- **Fix.** Each record names the table that opened it, and gunshots are counted apart. A new gunshot is never folded, even if it was first taken for a
  saw.
- **Test.** `test_each_table_counts_its_own_openings_also_through_a_restart` and `test_no_limit_holds_up_a_new_gunshot`.
