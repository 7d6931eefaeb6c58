# A revoked admin's new token brought reports that counted

- **Found by** an independent test of giving back (by a model).
- **How it showed.** The site revoked a stolen admin token. On cut-off replicas the thief issued a device token with it, and
  sent reports. The site refused that token and showed a fault, but the reports counted.
- **Cause.** The reports of a token that the site did not know were never judged.
- **Fix.** They are stored as withdrawn, under `held/ID`, if the token was issued after the site had revoked an admin's token
  that was still in force there. An admin can cancel that withdrawal. If the thief revokes the new token again, its reports
  still count, since nothing then says when it was issued.
- **Test.** `cluster/test_given_tokens.py::test_a_token_that_a_revoked_admin_may_have_issued_brings_only_withdrawn_reports`.
