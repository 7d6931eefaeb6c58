# The last nodes that were left took more districts than their memory held

- **Found by:** A review of the known limits (by a model).
- **How it showed:** In a test, the one node that was left was given all 30 districts, which needed four times its memory.
- **Cause:** Memory only ranked the nodes, and any node claimed any district whose holder was silent.
- **Fix:** While at least half of the nodes are down, the placing leaves out a district that fits nowhere, a node claims
  only what the placing gives it, and the calibrator's node shows a fault. Parts are always placed.
- **Option that lost:** A cap at all times. Demands are estimates, so it could leave districts uncalibrated for good on
  a whole site that would have run.
- **Then:** A district that no node ran kept the plan from changing. It now does so for only five minutes, since the newest
  epoch still names its older version. One that the plan has made home to placed arrays is awaited for ever: the next plan's
  seeds are cut from an epoch that lacks those arrays, so they would lose their places.
- **Test:** `tests/site/test_placing_on_few_machines.py`, and `tests/cluster/test_few_nodes.py`.
