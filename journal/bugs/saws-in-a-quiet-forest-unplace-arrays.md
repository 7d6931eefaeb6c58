# Saws in a quiet forest took good arrays off the map

- **Found by** an independent test of the answers (by a model). 0.4.0 did not show it; the commit that brought it was not found.
- **How it showed.** A saw ran for a minute every 5.5 hours, with no bangs between. After ten, 10 of 30 arrays were `calibrated`, the region was `degraded`, and later shots came late.
- **Cause.** After hours of silence the clocks are unsure by 0.1 s. A saw's reports all point to one place, so some seem to come together, and the calibrator trusted those as bangs.
  They made the clocks sharp and wrong. The next saw's false bangs then fitted badly, which the checker took for a slump.
- **Fix.** `state/unrelated.py`. The gaps between one array's reports need no clock. Where clocks are unsure by over 15 ms, a sound is not learned from if a third of its
  reports are repeated from the same direction within 4 s, mostly after gaps of their own. A volley's gaps are the same at every array, so it still counts.
  All 30 arrays stay `calibrated` in the script's seeds 3 and 4, and in seven more worlds that had lost up to 21, also with the saw labelled `gunshot`.
- **Wrong guess.** That repeats are rare enough by chance. On a busy site they took sounds from young clocks, and changed two tests' cold starts. A repeat now counts only where repeats outnumber the array's other reports.
- **Limits.** The locator may still publish a saw's first seconds as bangs.
- **Tests.** `tests/calibrate/test_unrelated.py`. Without the fix 149 false bangs are trusted.

## Two saws at once

Each saw's reports counted against the repeats of the other's, so 132 false bangs were trusted in 30 hearings. Reports that are called saws, and are themselves repeated twice,
no longer count. That left 8. Asking for only one repeat left 3, but chance gives that on a busy site. With reports of any label exempt, a cold start of `camps` had 0.17% ghosts, against 0.04%.

The last 8 passed for volleys, since some of a saw's many gaps are alike by chance. A sound that is mostly called a saw is now denied that excuse, which leaves none.
Cold starts of `grove`, `saws` and `camps`, one seed each, scored the same with and without that.
