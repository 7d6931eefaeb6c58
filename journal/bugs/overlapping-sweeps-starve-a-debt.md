# Overlapping sweeps could starve an older debt

- **Found by** an independent test of the core (by a model), from reading. It was then shown on `Debtors` alone, and not on a running site.
- **How it showed.** While one array's reports keep coming late, an older debt of another array, as after a cancelled withdrawal, is never swept.
- **Cause.** An older debt waited until no sweep ran. A sweep of fresh reports lasts at least 18 s, and the next begins after 5.
- **Fix.** It waits only for the leading sweep, and not for those that begin beside that.
- **Test.** `test_an_old_debt_is_swept_although_sweeps_of_new_ones_always_overlap` in `tests/site/test_debts.py`.
