# Retired names that returned to several nodes at once passed a token's quota

- **Found by** a model, while it mended [a quota that a burst passed](quota-passed-by-a-burst.md).
- **How it showed.** Three names came back through three nodes, under a quota of one.
- **Cause.** The ledger took off only names that were new to the roster. It cannot tell which known ones are absent, since
  that depends on the calibration and the clock.
- **Fix.** A record names those that its node found outside the quota. The ledger counts them by sender, in a setting, and
  takes off what that count has gained since the node looked. A name that the sender has brought meanwhile is not counted
  twice.
- **Test.** `tests/cluster/test_guarded_writes.py`:
  `test_retired_names_that_return_to_every_node_at_once_do_not_pass_a_quota`, and the one before it.
