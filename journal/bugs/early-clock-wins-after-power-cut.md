# After a power cut that cost one machine, a slow clock beat the right one

- **Found by** an independent test of disks and clocks (by a model).
- **How it showed.** The service's clock went on from the moment of the cut, an hour behind.
- **Cause.** Of two clocks the earlier won, even one that was behind times in the log. And a node that heard no other service
  for 15 s, as after a restore, took its own clock alone, which set the floor for good if it was ahead.
- **Fix.** A clock that is behind the log breaks no tie. It keeps its vote among three, or one that is ahead would beat two
  right ones whenever the log is ahead. A starting node asks the machines whose beats it lacks for their clocks, and never
  goes by less than a majority's.
- **Test.** `test_a_clock_that_is_behind_the_log_loses_to_one_that_is_not`,
  `test_a_node_that_hears_no_other_never_goes_by_its_own_clock`.
