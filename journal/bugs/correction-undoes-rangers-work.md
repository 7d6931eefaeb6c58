# A correction made again the events that rangers had deleted, and replaced their titles

- **Found by** The model that wrote the sweep, and an independent test of the operator's tools (by a model).
- **How it showed.** By reading: after new ties or an upgrade, every deleted event of any age would come back red.
- **Cause.** A 404 meant "create it", because first ties must open the incidents that had no latitude.
- **Fix.** A debt with no [new sound](withdrawal-undoes-rangers-work.md) behind it is `no_news`, which the place stores as one bit. It creates nothing and keeps a ranger's title. The incidents that were passed over for want of ties are recorded (`Unsent`), and only those are opened. Judging by `as_published` alone lost: it reopens deleted events at the second ties, and misses those that waited while ties were cleared. **Left:** the record is a span for each frame, so a deleted event inside one comes back, as does one from before the first ties that is under a day old at the upgrade. A location that a ranger has edited is replaced, since nothing says what soundfix wrote last.
- **Test.** `test_new_ties_undo_no_deletion_and_no_title_of_a_ranger_s` and `test_a_correction_stays_one_through_a_takeover_until_a_new_sound_comes` in `tests/connectors/test_rangers_work_stands.py`. `test_a_correction_leaves_a_location_that_a_ranger_has_edited` there is expected to fail.
