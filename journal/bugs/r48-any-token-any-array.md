# A device token may speak for any array until it is limited (open)

- **Found by** a reading of the documented limits.
- **How it showed.** A token that was issued with no `--array` can forge a gunshot from other gateways' arrays.
- **Cause.** Reports carry no signature, so only the token says who brought them.
- **Fix.** None. Giving an array to the first token that brings it would refuse a second gateway in earshot of the same
  radio, and a token that replaces a revoked one. Those reports are true and are not sent again. A token can be limited, and
  all that it brought can be withdrawn.
- **Test.** `test_a_new_token_cannot_speak_for_another_gateways_array` in `tests/web/test_senders.py` is expected to fail.
