# A `delayed` twin of a located shot now stands for good (open)

- **Found by:** Two worlds of `tests/site/test_any_order*.py`, after [unlocated shots ceased to be retracted](real-shot-is-called-false.md).
- **How it shows:** After outages and steps of the clocks, two shots in each world end with two events. In three of the four cases one is `delayed`. In the other, both are located at wrong times.
- **Cause:** It has not been traced in full. Some of a shot's arrays are announced, while others are located, at a time that may be minutes off. The retraction after a week used to remove the `delayed` one, along with every real shot that had no position.
  The case with two located events came from no longer dating an old backlog's burst by its receipts. With that change undone, its twin is `delayed` instead.
- **Why it stays:** To tell a ranger that a real shot was false is worse than to count one twice. The cure is to merge a `delayed` event into a located one when the clocks show them to be one sound.
- **Tests:** Seed 4 of `tests/site/test_any_order.py`, and the world of seed 5 in `tests/site/test_any_order_hard_worlds.py`. The second also counts as `unsettled` two real shots that are only announced, which is now right, so its checker must change too.
