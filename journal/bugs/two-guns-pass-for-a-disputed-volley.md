# Two guns passed for a volley whose shots disagree

- **Found by:** A new seed of an independent test of two guns (by a model), in the unreleased fix of [misplaced first volleys](first-volley-teaches-false-lags.md).
- **How it showed:** A new site learned nothing for over five hours. Ellipses reached 1,155 m, and 4 of 24 shots were late, one by 3.7 hours.
- **Cause:** Any two sounds with mostly the same hearers were taken for one volley, so their two places seemed a dispute.
- **Fix:** Most of those hearers must also have had both from the same side, which needs no heading. That world now has no late shot, and a median ellipse of 13 m, where it had 25 m.
- **Test:** `tests/calibrate/test_tied_two_guns.py`.
