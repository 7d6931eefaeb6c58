# A loud shot from beyond the rim got no line

- **Found by:** An independent test of quiet sites (by a model). Release 0.7.0 located most such shots.
- **How it showed:** Of shots from 750 to 1,250 m beyond the rim, 31 of 94 got no line, and further out 54 of 60. Each was reported by 10 to 30 arrays.
- **Cause:** The locator gave every shot the site's half range, and took one from over 1.8 of those for thunder. A nearer one was held back as part of its own front's rumble.
  The announcer then dropped every burst that the map showed to be from afar.
- **Fix:** A far shot has a half range of its own, and its front is not taken for thunder. One that is still not located is announced as `distant`, with an area round its likeliest source.
  See [the design](../shots-beyond-the-rim.md).
- **Tests:** `tests/site/test_bangs_outside.py` and `tests/site/test_far_shots.py`.
