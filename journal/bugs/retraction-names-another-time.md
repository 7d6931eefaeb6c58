# A retraction named a time that its alert never had

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** A false volley was sent with its first time, and retracted with its last, which was also the time of a true shot. The kind could
  differ too.
- **Cause.** The retraction was worded from the incident as it then stood.
- **Fix.** The record keeps the kind, times and position that were sent, and later messages quote them. For a volley that release 0.6.0 sent, the time
  is not known, so only its position is quoted.
- **Test.** `test_a_retraction_quotes_the_time_kind_and_place_that_were_sent` and
  `test_a_record_of_release_0_6_rings_no_phone_and_is_retracted_by_what_it_was_told`.
