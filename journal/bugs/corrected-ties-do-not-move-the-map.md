# A map stayed where wrong ties had put it

- **Found by:** An independent test of a site's upkeep (by a model).
- **How it showed:** After ties that were 40 m out had been replaced, every later ellipse missed, and the right ties were set aside.
- **Cause:** Stations moved with their ties, but the kept sounds stayed, and pulled them back. After a restart not even the stations moved.
- **Fix:** `tied/following.py` moves each sound as most of its hearers have moved, and the joint fit takes up any turn. See [the design](../errors-a-whole-map-shares.md).
- **Test:** `test_the_map_and_its_sounds_follow_corrected_ties`, in `tests/calibrate/test_tied_shared_errors.py`
