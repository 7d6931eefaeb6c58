# A device token could speak for any array without anyone choosing that

- **Found by** a reading of the documented limits.
- **How it showed.** A token that was issued with no `--array` can forge a gunshot from other gateways' arrays.
- **Cause.** Reports carry no signature, so only the token says who brought them.
- **Fix.** A device token is issued only with its arrays, or with the word that it is for any. Tokens that exist keep what they had, and so does the first one, which a new site needs before it knows any array.
- **An option that lost.** Giving an array to the first token that brings it would refuse a second gateway in earshot of the same
  radio, and a token that replaces a revoked one. Those reports are true and are not sent again. A token can be limited, and
  all that it brought can be withdrawn.
- **Test.** `test_a_device_token_speaks_for_any_array_only_if_the_admin_says_so` in `tests/web/test_senders.py`.
