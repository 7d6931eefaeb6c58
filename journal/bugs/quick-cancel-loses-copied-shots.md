# A withdrawal that was cancelled within a second left shots retracted

- **Found by** An independent test of the core (by a model).
- **How it showed.** Eight shots stood on a second token's copies. That token was withdrawn, and 0.4 s later that was cancelled. None came back.
- **Cause.** The leader looks once a second for reports that have come to count, and saw the same ones as before.
- **Fix.** It forgets those that are struck out as soon as they are. A new leader that finds a cancellation unfinished looks at all that are spared.
- **Test.** `test_a_shot_returns_however_soon_the_withdrawal_of_its_copies_is_cancelled` in `tests/cluster/test_copies.py`.
