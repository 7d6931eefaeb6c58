# A volley's shots were mixed while clocks were vague (fixed)

- **Found by** replaying new seeds of `forest`, before the first release of the map from ties.
- **Cause.** With no headings and clocks 0.1 s vague, reports of shots half a second apart fitted one place up to 800 m from the gun. The map then learned from it.
- **Fix.** `locate/associate/volleys.py` tells the shots apart by the gaps that each array times on its own clock: [starting-from-phone-fixes.md](../starting-from-phone-fixes.md).
- **Test.** `test_the_shots_of_a_volley_are_not_mixed_while_the_clocks_are_vague` in `tests/calibrate/test_tied_map.py`.
