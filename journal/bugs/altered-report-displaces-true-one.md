# A report that a token altered and brought first displaced the true one

- **Found by** The model that made reports outlast one token's withdrawal.
- **How it showed.** A token brings a report with another direction, and then an honest one brings the true report. After the first is withdrawn, neither counts.
- **Cause.** A report's identity is its array, boot, `seq` and time, and only the first of each identity was stored.
- **Fix.** Another sender's differing delivery is stored at once as a *reserve*: a report with an id of its own and its sender's number negated, which reads as withdrawn. Its row in `copies` links it to the first. When that is withdrawn, the earliest copy that is not withdrawn decides which one report counts, and the withdrawal's bitmap of spared reports carries the answer. A later delivery never changes it, so a node that restarts agrees with one that did not. A cancellation now reads the feed back too, for events that rest on reserves.
- **Options that lost** (reasoned, not built). Entering the true report at the withdrawal needs a record of the log for each, and a way out again at a cancellation. Reading the first report with the other's contents would send 40 bytes a report to every core, and an event's reports would change under it.
- **Costs.** Two gateways that round every report differently store each twice. A sender has one reserve of a report at most. A cancellation takes as long as its withdrawal did.
- **Test.** `test_the_true_report_takes_the_place_of_one_that_was_altered` and the four tests of versions in `tests/cluster/test_copies.py`.
