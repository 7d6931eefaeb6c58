# A crag's echoes were published as a running saw

- **Found by** the project's own runs of the third generator.
- **How it showed.** `python -m bench.other_physics mixed`, seeds 430 and 438, had 3.0 and 3.7% ghosts, as in release 0.4.0.
  They were lines of 6 to 25 reports, from the same few places for the whole run.
- **Cause.** Both worlds have two reflectors to a square kilometre, so several arrays share each. Its echoes of all the sounds
  about it point to one place at no common moments, which is just what marks a run.
- **Fix.** Each of those echoes left the place when a known sound reached it. `locate/sustained/crags.py` weighs that against
  unrelated moments before each line. Such a run gets no line, and goes on taking its reports. Ghosts fell to 0.26% on both
  seeds, and recall stayed over 99.9%. In `saws` 41001 of both generators, the real runs have 778 lines for 779.
- **Test.** `tests/locate/test_crags.py`.
