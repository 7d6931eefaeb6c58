# A revoked token brought retired arrays back, through a node that was starting

- **Found by** an independent test of the cluster (by a model).
- **How it showed.** A token for one array was revoked while a node was down. As that node started, the token posted uplinks for 16 arrays. Two
  retired ones came back, and all showed its gateway and battery.
- **Cause.** A node that is not ready took any array's uplink. It later stored them as withdrawn, but a withdrawal takes back neither hints nor a
  return from retirement.
- **Fix.** Such a node answers 503 beyond the token's last known limit. A barred uplink is stored without its hints, and one of a retired array stays
  held until that array is back.
- **Left.** Like any withdrawn report, it still renews the time when its array was last heard.
- **Test.** `test_a_revoked_token_s_held_uplink_changes_nothing_of_its_array` and
  `test_a_node_that_is_not_ready_holds_nothing_beyond_a_token_s_known_limit`.
