# A later change of a token hid the limit that barred its given-back reports

- **Found by** an independent test of giving back (by a model), before the release.
- **How it showed.** The site limited a token to one array. Cut-off replicas then took its reports of another. These counted
  once they were given back, if the token had meanwhile been given another quota, been revoked, or been limited there too.
  So did the reports of a token that `restore --revoke` had ended, if the cut-off replicas later revoked it as well.
- **Cause.** A report was judged by the token's last change alone, and such a restore recorded no time.
- **Fix.** A token's limit to arrays is kept as a setting before it is replaced, and a report is judged by the last limit that
  either history had set by then. `restore --revoke` leaves a limit to no array. Changing or revoking a token whose arrays an
  admin has changed costs one more write. One record could not hold two of the longest limits.
- **Tests.** In `cluster/test_given_tokens.py`, `test_a_limit_bars_the_reports_after_it_whatever_became_of_the_token_later`
  and `test_a_restore_s_revocation_bars_later_reports_though_the_other_history_made_it_later`.
