# An export outlived its token

- **Found by** an independent test of the API (by a model).
- **How it showed.** A slow reader got the whole file, with two shots that were fired after its revocation.
- **Cause.** Only feeds were watched after the first check.
- **Fix.** A download checks the token after it has fetched each piece, and breaks the connection.
- **Test.** `tests/web/test_repeats_and_revocations.py`: `test_a_download_breaks_off_when_its_token_is_revoked`.
