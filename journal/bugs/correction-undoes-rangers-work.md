# A correction made again the events that rangers had deleted, and replaced their titles

- **Found by** The model that wrote the sweep, and an independent test of the operator's tools (by a model).
- **How it showed.** By reading: after new ties or an upgrade, every deleted event of any age would come back red.
- **Cause.** A 404 meant "create it", because first ties must open the incidents that had no latitude.
- **First fix.** A debt with no [new sound](withdrawal-undoes-rangers-work.md) behind it is `no_news`, which the place stores as one bit. It creates nothing and keeps a ranger's title. The incidents that were passed over for want of ties are recorded (`Unsent`), and only those are opened. Judging by `as_published` alone lost: it reopens deleted events at the second ties, and misses those that waited while ties were cleared.
- **Fix.** That left a gap, which [the record of what each tool was told](../what-a-tool-was-told.md) closed. A location, time, title, state or detail that soundfix did not write is never replaced, and only an incident that was never sent is opened.
- **Test.** `test_what_a_ranger_has_entered_outlasts_updates_a_retraction_and_a_return` and `test_new_ties_undo_no_deletion_and_no_title_of_a_ranger_s` in `tests/connectors/test_rangers_work_stands.py`.
