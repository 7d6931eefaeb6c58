# A returning replica revoked a token, and then gave that token's reports back as withdrawn

- **Found by:** An independent test of the cluster under faults (by a model).
- **How it showed:** A gateway's token had been renewed in the replaced history. Its 30,000 earlier reports came back as
  withdrawn.
- **Cause:** One task made the history's revocations while another gave its reports, which were judged by the token as it
  stood at that moment.
- **Fix:** A revocation now records its time. A report counts if it was first received before that, or if its own history
  had the same revocation, so the order of the two no longer matters. Limits are judged in the same way.
- **Test:** `test_the_result_is_that_of_a_site_which_had_both_histories_from_the_start` and
  `test_what_the_other_history_took_after_the_site_had_barred_its_token_is_withdrawn` in
  `tests/cluster/test_giving_back.py`.
