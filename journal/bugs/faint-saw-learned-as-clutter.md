# A faint saw over flat arrays was never located

- **Found by** the project's own scenarios. The second generator's `mixed` 8002 never located 7 of its 33 saws.
- **Cause.** Half a dozen arrays reported each saw every 6 s. In 8 s that gives log odds near 0, since a flat array's word is worth little, and is capped by the chance that
  it has a bird in that direction. Meanwhile the arrays learned the saw's bearing as clutter, which lowered the cap again.
- **Tried,** with that world's own epochs and the live locator alone. Five of the saws begin in the first 160 s, when there is hardly a map.

  | | Saws located, of 33 |
  |---|---|
  | As it was | 22 |
  | No bearing learned as clutter at all | 23 |
  | A second judgement on 30 s | 22 |
  | That, with the cap raised by how seldom strays last so long | 26 |
  | That, with no bearing learned | 29 |

  So the first guess, that learned clutter was the cause, was only a part of it.
- **Fix.** The last row, but only bearings that cross their neighbours' are unlearned (`locate/sustained/faint.py`). The whole service now locates 32 of the 33. On a hand-made site it is 20 of 20, against 13.
- **Test.** `tests/locate/test_faint_runs.py`.
