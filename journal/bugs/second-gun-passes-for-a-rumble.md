# A second gun passed for the first one's rumble

- **Found by:** An independent test of the fix in [rumble-hides-its-shot.md](rumble-hides-its-shot.md) (by a model). No release had this bug.
- **How it showed:** A fainter gun fired within a second of a rifle, and its reports gave durations of 1.2 s. Of 10 such shots, 5 were located and 3 had no line. Release 0.8.0 located all 10.
- **Cause:** Any report of 0.9 to 3 s beside a briefer one that was 10 dB louder was dismissed as its rumble, even if its detector called it a gunshot.
- **Fix:** A report that is labelled `gunshot` is no rumble. Of 16 such shots, all are located. `soundfix detect` gives no lasting sound that label unless `--lasting-kind` or `--classifier` asks for it.
  The detector of release 0.8.0 does with `--kind gunshot`, so its rumbles can hide a shot as they did in that release.
- **Test:** `test_a_fainter_shot_that_rings_on_is_not_the_rumble_of_a_louder_one` in `tests/locate/test_mistaken_sounds.py`.
