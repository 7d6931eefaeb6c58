# Revoking a token dropped the held uplinks that had been answered 202

- **Found by** Reading, by a model.
- **How it showed.** Replacing a radio server's token during an outage of the log lost what the nodes held.
- **Cause.** A held uplink is judged by its token as that is when the log can take it. It must be, as [a thief's would otherwise count](revoked-token-uplinks-stored.md).
- **Fix.** Such uplinks are stored under the sender `held/ID`, which is withdrawn first. An admin cancels that withdrawal to make them count. This needs no new record in the log. **Left:** uplinks past a quota of new names are still dropped, with their arrays named, since the quota is what bounds the roster.
- **Test.** `test_a_held_uplink_is_stored_as_withdrawn_if_its_token_is_revoked_meanwhile` in `tests/connectors/test_uplinks.py`.
