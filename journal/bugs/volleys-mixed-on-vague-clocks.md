# A volley's shots were mixed while clocks were vague (fixed for vague fixes)

- **Found by** replaying new seeds of `forest`, before the first release of the map from ties.
- **Cause.** With no headings and clocks 0.1 s vague, reports of shots half a second apart fitted one place up to 800 m from the gun. The map then learned from it.
- **Fix.** `locate/associate/volleys.py` tells the shots apart by the gaps that each array times on its own clock: [starting-from-phone-fixes.md](../starting-from-phone-fixes.md).
- **Second cause.** Both ghosts of `forest` 3000 to 3019 were mixtures too, and not strays. An array that missed the first shot, or heard only one, has no gap to be judged by.
  Two more came in 1,050 events on six worlds with 80 times the shots, whose maps were kept from learning. In all four, at most half of the reports lay at one gap from another shot, and the ellipse was over 480 m.
- **Second fix.** Such a track gets no first line while its sigma is over 110 m (`may_mix_shots`). Gaps to later shots count as well as those to earlier ones.
- **Tried.** Judging by the fit's own sigma, at 90 m, stopped neither ghost, since their width is added after the fit. With no limit on the width, 100 of 787 first lines would wait.
- **Third cause.** In `forest` 4017 gaps of 0.36 and 0.32 s passed for one, and a line had three reports each of two shots.
- **Third fix.** Each member's shots are laid over those of the member that heard most. If a third of them share more shots in another alignment, the vague track gets no line.
  Of weeks 4014 to 4021 only that one's figures changed. Its ghost is gone, and 95.5% of its shots are located within 10 s, where all were.
- **Open.** A fix that is narrower than 270 m is not judged so. A later revision in that volley has seven reports of one shot and six of the next. That week's run with test sounds was not repeated.
- **Tests.** `tests/site/test_mixed_volleys.py`, and `test_the_shots_of_a_volley_are_not_mixed_while_the_clocks_are_vague` in `tests/calibrate/test_tied_map.py`.
