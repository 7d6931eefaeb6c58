# Made-up receipts set the clocks of a map from ties

- **Found by:** an independent test of the operator's tools (by a model).
- **How it showed:** twelve tied recorders, with starts within 2 s, heard a shot every five minutes. Replayed, 22 of 182 ellipses missed, and only 159 of 216 shots had one that held them.
- **Cause:** a recording with no `received` is given receipts from the arrays' own times. The map from ties took those for measurements, and so believed every clock to be right to 0.1 s.
- **Fix:** the calibrator is told that the receipts are made up, and then starts from ties only with true clocks. The map from sounds assumes nothing of the clocks. With it, 0 of 216 miss and all 216 are located, to a median of 2 to 3 m.
- **Cost:** with 14 shots or fewer there is no map, even if the starts happen to be exact. `replay` then names the cause and `--true-clocks`.
- **Test:** `tests/cli/test_replay_without_receipts.py`.
