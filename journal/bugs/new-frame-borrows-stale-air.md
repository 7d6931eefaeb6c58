# A new frame took its scale from air that another had measured long before

- **Found by:** A test of redeployments, written while fixing [the history of one](redeployment-rewrites-history.md) (by a model).
- **How it showed:** A site was put down in air 21 °C colder, with thermometers that could not settle the matter. The
  new map was 3.7% out of scale, and claimed 0.7%.
- **Cause:** The speed of sound was borrowed from the largest frame, with a sigma of 0.5%, however old it was.
- **Fix:** It is borrowed only from a frame that has located a sound in the last two hours. A change as sudden as the
  test's is still not covered, but no air makes one.
- **Test:** `test_a_new_frame_borrows_the_air_only_of_one_that_has_heard_a_sound_lately` in
  `tests/calibrate/test_places.py`.
