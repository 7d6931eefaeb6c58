# A debt that was dated after the core's present made the backfill raise

- **Found by:** an independent reading of [the debts as ranges](../debts-as-ranges.md) (by a model). No release had it.
- **How it showed:** `Debtors.begin_sweep` raised `ValueError` when it was called directly. It was not seen on a node, where it needs a core that is over 5 s behind its reports.
- **Cause:** a doubt is dated by its receipt, and a core plans by how far it has located. A sweep takes the debts that are at most twice as old as the ripe ones. When every ripe debt had a negative age, that chose none.
- **Fix:** an age under zero counts as zero in that bound.
- **Test:** `tests/site/test_debts.py::test_a_debt_that_is_dated_after_the_present_is_swept`.
