# `status` called a sound node at a new address not ready

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** A replaced machine answered `/readyz` with 200, but nodes with their old settings listed it as not
  answering.
- **Cause:** To vouch only for nodes that it has just heard from, a node asks each at the address in its settings. A beat
  counted only if it came during that call, and a refused connection takes no time.
- **Fix:** If a node does not answer there, the one that was asked wakes the site and waits up to 0.7 s for its beat.
- **Cost:** For the 3 s until a dead node is known to be down, `status` takes that much longer.
- **Test:** `tests/cluster/test_roll_call.py`.
