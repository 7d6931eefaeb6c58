# A node that restarted beside a slow log stamped reports early (fixed)

- **Found by:** An independent test (by a model), which once saw six reports stamped 0.35 s early.
- **Cause:** A node learns the other machines' clocks from their beats, and took a beat's time on its way for nothing. When every write took
  0.35 s, both other clocks seemed 0.35 s behind, and outvoted its own. Over a link that stayed slow, all nodes would have drifted early too.
- **Fix:** A beat says how long its sender's writes take, so it gives a range for that clock. A clock is taken to agree if the range allows it.
  A node that starts beside a slow log also asks the others directly, which does not wait for the log.
- **A first fix was incomplete.** It took a direct answer for instant, so a site founded by satellite ran early. The promise check found a line that was
  published 0.16 s before one of its reports was sent. Half the link's round trip is now added, and `test_slow_links_and_disks.py` checks that on real nodes.
- **What remains:** Over a slow link, clocks that differ by less than a round trip cannot be told apart.
- **Test:** `test_a_node_that_restarts_beside_a_slow_log_keeps_the_right_time` in `tests/cluster/test_slow_log.py`. It runs in virtual time, and failed before the fix.
