# A rock face's echo was published as a second gunshot

- **Found by:** An independent test of quiet sites (by a model).
- **How it showed:** Beside a flat face, 8 to 12 ghosts stood for about 55 shots, each at the shot's mirror image.
- **Cause:** Each report counted as independent evidence against an image, but all the arrays before a face hear its echo together.
- **Fix:** On a quiet site, `locate/sources/images.py` gives no line to a track that was made at the same moment as a larger one, if nearly all its arrays are nearer to that one.
- **Cost:** A second gun is taken for an echo if it fires within a few tenths of a second of the first, from beyond all the arrays that hear it.
- **Tests:** `tests/locate/test_coincidences.py`.
