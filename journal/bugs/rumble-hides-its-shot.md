# A shot's own rumble hid it

- **Found by:** A test of `soundfix detect` on rendered forest clips (by a model).
- **How it showed:** 2 to 5% of the shots whose rumble was also reported were published as `other`, or were lost.
- **Cause:** The detector reports whatever goes on for a second as a lasting sound, with a time that may be before the shot's. The locator took that time for an onset.
  It then refused the shot's own report as the same pulse or as a retrigger. The search for shots with no position likewise took the rumble's label as its array's first.
- **Fix:** `locate/clutter/rumbles.py` knows a rumble by its length and its level beside a bang of the same array. The rumble yields its place, whichever of the two arrives first, and the searches leave it out.
  A lasting report with no such bang is used as before, and so is any report of a saw.
- **Tests:** `tests/locate/test_mistaken_sounds.py`, and `test_its_rumble_does_not_hide_it` in `tests/site/test_unplaced.py`.
