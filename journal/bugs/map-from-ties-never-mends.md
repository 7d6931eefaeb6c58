# A map from ties that located nothing could never mend

- **Found by:** Independent tests of a quiet site's answers, and a review of their causes (by a model).
- **How it showed:** Arrays that were rehung with no reboot lost 13 of 24 shots. Arrays that had changed spots put most shots 200 m out for days. One that was carried 9 km stayed `calibrated`.
- **Cause:** Arrays were judged only by located sounds, and no verdict had a way back.
- **Fix:** `tied/retrials.py` tries unexplained bursts without headings, and then by the ties alone. `misses.Silences` notices an array that hears nothing. A calibrator that keeps crashing starts from the ties. See [learning-from-chance.md](../learning-from-chance.md).
- **Tests:** `tests/calibrate/test_tied_mending.py` and `tests/cluster/test_forgetting_a_map.py`
