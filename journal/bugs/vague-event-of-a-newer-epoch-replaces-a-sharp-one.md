# A vague event replaced a sharp one, only because its epoch was newer

- **Found by:** A rerun of an independent check (by a model) of a cold start in several parts.
- **How it showed:** A right event (6 reports, 28 m) was retracted for one of another sound (3 reports, 194 m), 1.8 s earlier and 160 m away.
- **Cause:** Of two copies over 0.5 s apart, that of the newer epoch was kept, as its clocks may have been mended. Here both epochs read every report alike, to 12 ms.
- **Fix:** The newer epoch counts only if it reads some of the reports otherwise, by a quarter of the gap or more. If not, the event with more reports is kept, as within one epoch.
- **Tried in vain:** To keep both whenever the heir is four times as vague left a true copy standing, in `test_copies_are_merged_although_one_is_in_a_former_frame`.
- **What remains:** The two events still pass for copies, so the vague one is retracted. That loses its sound if it has no other event.
- **Test:** `test_a_weaker_event_of_a_newer_epoch_is_kept_only_if_that_epoch_has_other_clocks`.
