# A restore under a clock that was behind was thrown away

- **Found by:** An independent test of disks and clocks (by a model).
- **How it showed:** The nodes went on with the history that was to be replaced.
- **Cause:** Generations were ranked by one machine's clock.
- **Fix:** A generation passes all that this machine's folders know of. If other machines still outrank it, the node
  keeps its archive, stops with the cause, and notes their generation, so that a second restore passes it.
- **Test:** `test_a_clock_that_is_behind_does_not_rank_a_restore_below_an_earlier_one` in
  `tests/cluster/test_restoring.py`.
