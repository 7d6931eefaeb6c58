# A renewed certificate was not used, and the old one expired

- **Found by** An independent test against other software's habits (by a model).
- **How it showed.** Webhooks from radio servers failed with "certificate has expired", and those servers never resend.
- **Cause.** The files were read once, at the start. So were the connectors' certificates, passwords and tokens.
- **Fix.** Each is read again when its file changes. A pair that does not fit yet leaves the old one in use.
- **Test.** `test_a_renewed_certificate_is_served_and_a_half_written_one_is_not` and `test_a_replaced_token_is_used_with_no_restart` in `tests/connectors/test_certificates.py`.
