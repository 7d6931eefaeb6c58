# An uplink that was answered 202 was lost if its node stopped

- **Found by:** Known since the webhooks were written, and documented.
- **How it showed:** With no majority, a restart or a power cut lost all that the nodes held. Radio servers do not
  resend.
- **Cause:** The hold was only in memory.
- **Fix:** An uplink is synced to `uplinks.sqlite` before it is answered 202 or acknowledged. If the disk refuses too,
  the answer is 503.
- **Test:** `test_a_node_that_waits_for_the_others_takes_uplinks_and_keeps_them_through_a_kill` in
  `tests/cluster/test_held_uplinks.py`.
