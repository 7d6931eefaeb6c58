# A tie taken at an array's new place went to its old place

- **Found by:** An independent test of places and ties (by a model).
- **How it showed:** With two ties the whole map was turned, and 177 of 178 ellipses missed.
- **Cause:** The old placement was taken to last until the first sound heard in the new one.
- **Fix:** Epochs keep the gap between the two. A tie from it goes where its distances from the other ties put it; if
  they fit both, to the new place after a reboot, and otherwise it is set aside. A tie taken since a reboot waits for a
  sound or for two other ties.
- **Test:** The first four tests of `tests/calibrate/test_places.py`.
