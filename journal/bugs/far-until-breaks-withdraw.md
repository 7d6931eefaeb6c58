# A withdrawal until the year 9999 crashed `withdraw` for good

- **Found by** an independent test of the API (by a model).
- **How it showed.** Every later `withdraw` ended with "year 10000 is out of range".
- **Cause.** Only times in Unix seconds were held to the limits.
- **Fix.** An ISO time is clamped to them, and so is a stored time that is printed. Refusing it would have broken programs
  that send `since=0001-01-01`.
- **Test.** `tests/web/test_repeats_and_revocations.py`: `test_withdrawals_from_the_year_1_to_the_year_9999_can_be_listed`.
