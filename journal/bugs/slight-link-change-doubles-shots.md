# A link that changed slightly doubled shots for days

An independent test of quiet sites (by a model) found it. With one gateway 0.2 s slower, 6 of 44 later shots stood twice.

**Cause.** Receipts took the change for wander, and the clocks kept their narrow errors.

**Fix.** Sounds that stand twice or come early [widen the clocks](../link-or-clock.md#covering-what-cannot-be-found). None stands twice
in that world now. The clocks are covered and not put right, so shots on the border between the links can still miss.

**Tests.** `test_a_shot_that_stands_twice_widens_the_clocks_until_twenty_have_not` and
`test_ellipses_hold_after_a_step_that_sounds_show_before_receipts_do`.
