# New labels turned a known kind into `other`

- **Found by** a reading of the code (by a model).
- **How it showed.** After 252 new labels in one record, a report of a kind that the site had was stored as `other`.
- **Cause.** A record's own list of kinds has 256 places, which went to whatever came first.
- **Fix.** A record whose list fills up starts from the site's list.
- **Test.** `tests/web/test_repeats_and_revocations.py`: `test_a_flood_of_new_labels_does_not_turn_a_known_kind_into_other`.
