# Two devices with one name went unnoticed while their counters kept pace

- **Found by:** An independent test of busy sites (by a model), in a fix that no release had.
- **How it showed:** Only 8 of 12 shared names were set aside, where 0.6.0 found all.
- **Cause:** To spare firmware that counts each kind of sound apart, reused values were believed only beside two recent
  contradictions within one kind. There are none if the device with the lower counter also has the slower clock.
- **Fix:** The kind of each recent value is remembered. One counter for each kind never gives a value twice with the same
  kind, so reuse is also believed if a third of it is like that. All 12 are found again.
- **Test:** `test_two_devices_with_one_name_are_found_although_the_lower_counter_has_the_slower_clock` in
  `tests/site/test_counting_and_printing.py`.
