# During an upgrade, a node of an earlier release keeps that release's faults (cannot be fixed)

- **Found by** a reading of the changelog of 0.4.0.
- **How it showed.** A node of 0.3.0 shows viewers the arrays' names, ignores limits on tokens, and may answer 500 to
  `/v1/calibration`.
- **Cause.** It runs its own code, and answers its own clients.
- **Fix.** No later code can change that. What can be done is done: the upgraded nodes keep the marks and ties that it
  replaces, and once every node is upgraded an old one that returns answers 503.
- **Test.** None can show it, since the old code is not in this tree. `tests/cluster/test_upgrades.py` tests the upgraded
  nodes' side.
- **Seen under load.** In an upgrade from 0.3.0, a node that was still of that release, a second after it had been cut off, let an admin token issue
  another just after its revocation. No upgraded node did. So after an upgrade, look through `soundfix token list` for tokens that you do not know.
