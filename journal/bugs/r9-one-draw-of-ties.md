# One tied site misses 16% (no fault: an unlucky draw of honest ties)

- **Found by** our own benchmarks: `sky`, second generator, seed 8006, tied. It still misses 16%, at 18 m and a recall of 99.94%.
- **Cause.** Its eight ties err, by chance, as a turn of the whole map. They agree with each other, so nothing can show it.
- **Why it is closed.** We kept that world's last map, and tied it with 1,000 fresh draws of the same eight phones. Over 5% of the arrays lay outside
  their shared ellipses in 5 draws, where one site in twenty is allowed. Over all the draws, 0.06% did. On a map of 800 arrays
  (second `fernmoor` 26002) the figures were 3 and 0.10%. A wider margin would [cost every site its size](r63-tied-ellipses-over-15-m.md).
- **Seen again** by an independent check of the promises (by a model): 8.8% of final ellipses missed on a live `grove` of 60 arrays. A replay missed 6.0% with those ties
  (0.4.0: 5.3%), 0.2% with none, and 0 to 0.4% with each of 20 fresh draws.
- **Test.** `test_ellipses_hold_on_19_sites_of_20` in `tests/calibrate/test_georeference.py`.
