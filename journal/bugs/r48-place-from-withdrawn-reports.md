# A place that was learned from withdrawn reports stayed, unasked

- **Found by** reading our own design.
- **How it showed.** A stolen token can invent an array, or move a real one, and withdrawing its reports leaves that place
  `calibrated` until other sounds contradict it.
- **Cause.** A withdrawal restarts the calibrator from its last epoch, which holds what the reports had taught it.
- **Fix.** The admin decides, since the archive cannot. A withdrawal that places rest on is refused until it says `keep` or `forget`, and the refusal
  names the arrays and the cost of each choice (`store/unfounded.py`). `forget` is the first attempt below, made once for each withdrawal. Any other withdrawal needs no choice.
- **First attempt** (3990a26), which did not ask, dropped each placement that was made since the withdrawal's start and rested mostly on
  withdrawn reports. It [lost right maps](cancelled-withdrawal-loses-map.md), and was undone.
- **Second attempt** (0ace2d0), also undone. It withheld such places until a sound bore them out, and only bangs counted. An independent test (by a model) withdrew
  a token's reports from before the installation: all 30 arrays became `suspect`, and a saw that ran for 90 s was never located, against 4 s without the change.
  In a quiet forest that could last for days. By reading, a withheld array that rebooted also got its place back, as a stand-in.
- **Why the bug was kept at that time.** It takes reports forged well enough to place an array, and real sounds contradict them. The other took only an ordinary withdrawal.
- **Third attempt**, a prototype that was not kept. It was the second, but the reports of a lasting source's events bore a place out too. Each case was run once or twice, on 25 arrays with all their reports withdrawn.
  On a right map a saw's first line came after 8 to 12 s, against 4 to 6 s without withholding. But bearings cross by chance: where every place and heading was false, one saw of 90 s
  bore out 11 and 14 of the 25 places, and got 7 and 9 lines from them, against 5 and 0 in two like worlds without withholding. Where every place was 60 m out, it bore out 14.
  Withholding also made 19 of 24 faint shots about 20 s late, against 2 s at most. So it slows the alerts of an ordinary withdrawal, and does not stop the wrong ones.
- **What the bug costs**, measured in the same way. With five places 150 m out, 16 of 16 shots were within 3 m. With all places false, none of 16 shots got a line, the arrays stayed `calibrated`, and a saw could get lines.
- **Why it is hard.** Until new sounds come, a forged map and a right one whose reports were withdrawn leave the same archive. Whatever is done to one is done to the other.
- **Not tried.** Asking that most of the arrays round a lasting source point at it before it bears any out, and not withholding places that sounds which still count have borne out.
- **Tests.** The last two of `tests/cluster/test_unlearning.py`, and `test_a_withdrawal_that_places_rest_on_waits_for_the_admin_to_keep_or_forget_them` in `tests/web/test_senders.py`.
