# A node that was cut off stored a revoked token's uplinks when it was back

- **Found by:** An independent test of the connectors (by a model).
- **How it showed:** Ten of ten uplinks that were sent after the revocation were stored and in use.
- **Cause:** A held uplink kept a copy of its token's limits, which was never looked at again.
- **Fix:** Only the token's id is held. Every retry looks it up after a barrier, and [withdraws](revocation-drops-held-uplinks.md) the uplinks of a
  token that is gone.
- **Test:** `test_a_held_uplink_is_stored_as_withdrawn_if_its_token_is_revoked_meanwhile` in `tests/connectors/test_uplinks.py`.
