# Sounds that a young map doubled on a border stayed doubled once it was mended

- **Found by** the project's own runs of sites that are cut into districts.
- **How it showed.** With one of two districts 40 m aside for the first 100 s of 200, 1.3 to 5.7% of all sounds were doubled, and 0.6 to 3.8% stayed so.
- **Cause.** The two sides' reports fit no one place. The backfill looked again after a join of frames, a fault of the map or a change to an array, but a map that is mended within its frame is none of these.
- **Fix.** The backfill looks again wherever an epoch changes the distances between neighbours by over 10 m. A step that the stitcher can see [doubles no sound in the first place](../steps-between-districts.md).
- **Test.** `tests/districts/test_mended_borders.py`.
