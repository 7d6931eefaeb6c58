# A recovered history that was only in the log passed for a trial

**Who found it.** The project's own fault test, in a full run on a busy machine. Nodes had just been made quicker to start, which probably made it likelier.

**How it showed.** A site was recovered on two replicas, acknowledged a report, and was killed a moment later. One of the two then went back to an old snapshot, and resumed the replaced history with the third.
The only replica with the later history did not stop them. It said that its folder was from a trial and should be moved away, and that advice would have dropped the acknowledged report.

**The cause.** Whether a later history had served was judged by its archive alone. A report is acknowledged from the log, and the archive is written a little later. The failed run's archive stood exactly at its origin's base.

**The fix.** A node also tells its peers how far its stopped member's log reaches, and a history whose log has passed its base counts as having served.

**The test.** `tests/cluster/test_one_command.py::test_replicas_that_went_back_to_a_replaced_history_stop_for_the_later_one_and_nothing_is_lost[True]` takes the archive's later writes away, so the race is certain.
