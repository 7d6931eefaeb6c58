# A slower link passed for a step of the clocks, for good

- **Found by:** an independent test of quiet tied sites (by a model).
- **How it showed:** one gateway's link turned 0.6 s slower. Of the shots of the next two days, 18% stood twice.
- **Cause:** four late heartbeats were taken for a step back, and no sound could undo that. Each half of the site then fitted its own copy of a shot.
- **Fix:** each run keeps the size of the step that began it, and a delay of its link. A burst that stepped arrays share with others is tried by both readings (`calibrate/tied/links.py`). Epochs keep the verdicts in the table `link_delays`.
- **Test:** the tests of links in `tests/calibrate/test_tied_clocks.py`. The options are in [../link-or-clock.md](../link-or-clock.md).
