# In an upgrade from 0.4.0, one epoch had two contents

- **Found by** an independent test of the core (by a model).
- **How it showed.** An array's ellipse was 123.92 m on an old node and 124.08 m on a new one.
- **Cause.** An upgraded calibrator marked its epochs `widened` at once, and old nodes ignore the mark.
- **Fix.** Epochs are marked only once the upgrade is over. Until then arrays' ellipses are those of 0.4.0.
  A run under load then showed that the new field `ties` differed too, so such an epoch's lines leave it out.
- **Test.** `tests/cluster/test_upgrades.py`:
  `test_an_epoch_is_stored_as_an_earlier_release_reads_it_until_the_upgrade_ends`;
  `tests/calibrate/test_places.py`: `test_each_tie_of_an_array_has_its_own_state`.
