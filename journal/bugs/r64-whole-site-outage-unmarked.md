# Without heartbeats, an outage of the whole site was not marked (now `unconfirmed`)

- **Found by:** The project's own records.
- **How it shows:** The map shows a deaf site as healthy. Its backlog is still located, and marked `delayed`.
- **Cause:** Only missed heartbeats and missed sounds count, and there are neither.
- **Tried:** Marking the site once it had been wholly silent for 15 s, and had missed 40 of the false reports that its
  arrays are known to make. That marked such an outage within 30 s, also across a restart, and left ceasing shots and
  fading birds alone. But it also marked `test_a_quiet_forest_is_not_an_outage`, whose forest falls silent all at once.
  The two inputs are the same, so no rule passes both, and nothing promises that a detector's false reports go on.
  The rule was taken out again. Heartbeats are the cure.
- **Fix.** Both inputs now give the state `unconfirmed` after 20 s, which is true of both: [evidence-for-states.md](../evidence-for-states.md).
- **The first seconds.** A faint sound whose onset is noticed late seems younger than it is, and may go unmarked until the arrays near
  it are known to be unreachable. Tried: marking any line whose nearest arrays are not among its reports. With the true calibration,
  `churn` seeds 101 to 103 of the second generator have 83,257 first lines of bangs, outages or not, of which 69 are late and unmarked.
  Half of those seem under 1.22 s old. Every rule marks hundreds of prompt lines for each that it catches, so none was kept.

  | A line that seems over 1.26 s old is marked if | Late lines caught | Prompt lines marked |
  |---|---|---|
  | always | 30 | 19,501 |
  | an array that is nearer than all its own is missing | 10 | 5,748 |
  | two such are | 5 | 1,651 |
  | three such are | 2 | 501 |
  | four are, within earshot and nearer than its farthest | 11 | 2,545 |
- **Tests:** `test_the_outage_of_a_whole_site_without_heartbeats_is_marked` and
  `test_a_faint_sound_that_seems_prompt_in_an_outage_s_first_seconds_is_marked` in `tests/site/test_reachability.py`. The second is
  expected to fail: 69 of 83,257 lines is within the 1% that may be late. Such a line's bounds do hold its true time, which a third test checks.
  Marking by `time_earliest` would be the first row of the table.
