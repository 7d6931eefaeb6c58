# A discarded False still landed, if the Confirmed came just before the tap

- **Found by** an independent test of the clients (by a model).
- **How it showed.** A's node was paused, so his page had not shown B's Confirmed. He tapped False, was asked, and chose
  Discard. The node resumed and stored it.
- **Cause.** The page asked whether the ranger had been shown the other verdict, and the node whether it was later than his
  tap.
- **Fix.** Each try names the newest mark that was shown, in `Marks-Known`, and the node judges by that.
- **Test.** `tests/web/test_map_page_truth.py`:
  `test_a_late_try_does_not_overrule_a_verdict_from_before_the_tap_that_the_page_had_not_shown`.
