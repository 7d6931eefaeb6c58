# A takeover of a busy part leaves copies of sounds standing (partly fixed)

- **Found by** A reading of the changes for speed (by a model). It was then reproduced in one process, with the rate of a busy part lowered to 100 reports a second.
- **How it shows.** Half of the clocks on some ground step by 1.5 s for 25 s, and no calibration shows it. The part changes hands 17 s later. Without stragglers, 78 sounds stood twice for good, against 61 with no takeover. With stragglers it is 77, against 67.
- **Cause.** Lines that may be copies wait for up to 30 s to be compared together, and no checkpoint lists them. In release 0.8.0 they wait only while stragglers do, which on a busy part is most of the time. An unreleased change made them wait on every busy part.
- **Fix.** That change is undone, so the first case leaves 61 either way. It had been aimed at 25 small searches of 0.4 s in an outage's 84 s of backfill. The cost of undoing it was not measured.
- **Still open.** The lines that wait beside stragglers are lost in a takeover. From the code, so are those that wait for their first 10 s in `Repeats`, on any site. Such lines were published with `may_repeat`.
- **What failed.** With the waiting lines' reports in the checkpoint as debts, a successor merged 9 copies, for 1 before and 13 with no takeover. Why it missed the rest was not traced. A checkpoint could instead give the cursor of the oldest line that has not been compared.
- **Test.** `test_a_takeover_of_a_busy_part_leaves_no_more_copies_standing` in `tests/site/test_stragglers.py`. Its case with stragglers is an expected failure.
