# A node that restarted behind a slow link dropped every age

- **Found by** an independent test of the core under faults (by a model).
- **How it showed.** Webhooks came 5 s late, and a node was restarted. Shots were then dated 5 s late, outside their bounds, and some stood twice.
- **Cause.** Only the arrays' own clocks can tell a slow link from a radio server's clock that was set back, and the node forgot those.
  With no witness, it took any steady wait for a step.
- **Fix.** The clocks of 16 arrays are kept on the disk beside the server's. After a restart they get an hour to tell.
- **Left.** If the machine itself has rebooted, or its clock was set, the arrays seem late by as much as the server does in either
  case. The two histories give the same input, and a steady wait is still taken for a step.
- **Test.** `test_after_a_restart_the_arrays_still_tell_a_slow_link_from_a_clock_that_was_set` in `tests/connectors/test_server_clock.py`.
