# A report that two tokens brought was withdrawn with the first

- **Found by** A review of the known limits (by a model).
- **How it showed.** Two gateways heard the same arrays. Withdrawing the stolen one's token retracted real shots, whose
  reports the honest one had also been answered 200 for.
- **Cause.** A repeat was dropped before the log, and a stored report has one sender.
- **Fix.** A repeat from another sender is noted as a copy, in the log and in the archive's `copies`. A withdrawal spares
  each report that has a copy which is not withdrawn itself. A copy must say all that the stored report does, or the true
  report would vouch for an altered one. Storing each delivery as a report lost: cancelling a withdrawal would then count a
  report twice. Costs: such a repeat waits for the log, and every node reads a token's copies when it is withdrawn and at
  start-up.
- **Test.** `tests/cluster/test_copies.py`. A delivery that differs is [kept in reserve](altered-report-displaces-true-one.md).
