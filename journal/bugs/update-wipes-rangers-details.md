# Every update wiped the details that rangers had filled in

- **Found by** Reading EarthRanger's source, by a model.
- **How it showed.** With a stand-in that follows that source, a field such as `cartridges` was gone after the next update.
- **Cause.** A `PATCH` replaces `event_details` whole, and soundfix sent only its own.
- **Fix.** An edit repeats the details that it found, and changes only those that are still soundfix's.
- **Test.** `test_what_a_ranger_has_entered_outlasts_updates_a_retraction_and_a_return` in `tests/connectors/test_rangers_work_stands.py`.
