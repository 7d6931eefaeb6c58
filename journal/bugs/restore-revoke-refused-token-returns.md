# `restore --revoke` refused a token that then came back from another machine

- **Found by** An independent test of the fixes to restores (by a model).
- **How it showed.** A device token that was issued after the backup could not be named, and worked once the nodes had
  started.
- **Cause.** The command knew only its own machine's tokens, and its word was not kept.
- **Fix.** If a replica's history is elsewhere, an unknown id is accepted and revoked when the others have been read.
- **Test.** `test_a_token_that_only_another_machine_knows_of_can_be_kept_out` in `tests/cluster/test_other_machines.py`.
