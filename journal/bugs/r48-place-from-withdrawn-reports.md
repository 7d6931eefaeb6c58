# A place that was learned from withdrawn reports stays

- **Found by** reading our own design.
- **How it showed.** A stolen token can invent an array, or move a real one, and withdrawing its reports leaves that place
  `calibrated` until other sounds contradict it.
- **Cause.** A withdrawal restarts the calibrator from its last epoch, which holds what the reports had taught it.
- **Fix.** None. An attempt (3990a26) dropped each placement that was made since the withdrawal's start and rested mostly on
  withdrawn reports. It [lost right maps](cancelled-withdrawal-loses-map.md), and was undone.
- **Second attempt** (0ace2d0), also undone. It withheld such places until a sound bore them out, and only bangs counted. An independent test (by a model) withdrew
  a token's reports from before the installation: all 30 arrays became `suspect`, and a saw that ran for 90 s was never located, against 4 s without the change.
  In a quiet forest that could last for days. By reading, a withheld array that rebooted also got its place back, as a stand-in.
- **Why this bug was kept instead.** It takes reports forged well enough to place an array, and real sounds contradict them. The other took only an ordinary withdrawal.
- **Not tried.** Letting the bearings of a lasting source bear a place out, and not withholding places that sounds which still count have borne out.
- **Test.** `tests/cluster/test_unlearning.py`: `test_a_map_that_rests_on_withdrawn_reports_is_given_up`, expected to fail.
