# A node that restarted behind a slow link dropped every age

- **Found by** an independent test of the core under faults (by a model).
- **How it showed.** Webhooks came 5 s late, and a node was restarted. Shots were then dated 5 s late, outside their bounds, and some stood twice.
- **Cause.** Only the arrays' own clocks can tell a slow link from a radio server's clock that was set back, and the node forgot those.
  With no witness, it took any steady wait for a step.
- **Fix.** The clocks of 16 arrays are kept on the disk beside the server's. After a restart they get an hour to tell.
- **Test.** `test_after_a_restart_the_arrays_still_tell_a_slow_link_from_a_clock_that_was_set` in `tests/connectors/test_server_clock.py`.

## A reboot of the machine

Only the wall clock spans a reboot, and if that is put forward, the arrays seem late by as much as the server does. So the kept arrays were forgotten, and a steady wait was taken for a step.

- **Fix.** If the server's stamps had agreed with the wall clock, both were right, and the kept arrays are believed. Should the wall clock be ahead after the reboot, the ages then take its error out of the
  sounds' times. They follow every later setting of it, until an uplink comes promptly. A steady wait of over a minute is still a step.
- **A second cause,** found by reading. After any restart, the room for drift was counted from the machine's boot, at 8.6 s a day. On a machine that had been up for a month, a restart so took
  four minutes off every age. The moment of the last uplink is now kept too, to within ten minutes.
- **Left.** If the two clocks had disagreed, a wall clock that the reboot put right gives the same input as a slow link. A wall clock that is behind after the reboot hides as much of a wait.
- **Tests.** The four after that one. The first replaces an expected failure which gave the clock no kept arrays, and so had the same input as a test that asks for the opposite.

That fix at first followed the machine's own clock. An independent test of it (by a model) restarted one node of three with a clock that was 30 s fast. Receipts are by the median clock, so all
251 reports got a false age, and four shots were dated outside their bounds. The ages now follow the service's clock once the node is ready, and that case has none.
The test is `test_a_machine_whose_clock_the_others_outvote_states_only_true_waits`.

A further independent test (by a model) started that node first, so that it took uplinks before it knew the service's clock. Those kept their false ages, and two
of four shots lay outside their bounds. An uplink whose wait rests on the wall clock now remembers what that clock showed, and its age is reckoned by the service's
clock when it is stored. The test is `test_a_fast_clock_leaves_no_false_age_on_what_was_taken_before_the_node_was_ready`. An uplink that
outlasts a further restart of that node, or that only a peer's copy brings to the log, still keeps the false age.

**Since 0.7.0.** What was left now gives [no age](../ages-that-nothing-has-checked.md), and never a false one.
