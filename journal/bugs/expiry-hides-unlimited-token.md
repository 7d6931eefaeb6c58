# An expiry silenced the warning that the first device token can report for any array

- **Found by:** An independent test of the tokens (by a model).
- **How it showed:** After `token limit ID --expires 365d`, `status` no longer warned, though the token still stored an invented array's report.
- **Cause:** The warning ended at any change of the token's limits, which was taken for an admin's choice of arrays.
- **Fix:** A token records whether its arrays were chosen. One that an earlier release changed counts as chosen, since that release did not record which limit was set.
- **Test:** `test_only_a_choice_of_arrays_ends_the_warning_about_the_first_device_token` in `tests/web/test_senders.py`.
