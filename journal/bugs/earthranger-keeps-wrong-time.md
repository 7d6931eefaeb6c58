# EarthRanger kept a time that had been corrected

- **Found by** An independent test of the clients and connectors (by a model).
- **How it showed.** By reading, and then in the test: an update that changed only the first time wrote nothing.
- **Cause.** The connector compared the title, location and details, but not `time`.
- **Fix.** It compares that too, to a second.
- **Test.** `test_a_corrected_time_reaches_an_event_whose_type_has_no_details` in `tests/connectors/test_only_a_new_sound_is_news.py`.
