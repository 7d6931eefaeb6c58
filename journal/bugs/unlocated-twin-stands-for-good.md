# A `delayed` twin of a located shot stood for good

- **Found by:** Two worlds of `tests/site/test_any_order*.py`, after [unlocated shots ceased to be retracted](real-shot-is-called-false.md).
- **How it showed:** After outages and steps of the clocks, two shots in each world ended with two events. In three of the four cases one was `delayed`. In the other, both were located at wrong times.
- **Cause:** Some of a shot's arrays were located, while the others had no clock, or one that was minutes out, and were announced. The two events shared no report, and were compared only if they had about the same time.
  The retraction after a week used to remove the `delayed` one, along with every real shot that had no position.
- **Fix:** `site/feed/twins.py` compares a located shot with unlocated reports that were received with its own, if the time of either is in doubt and their bounds overlap. They are one shot if no array is in both, the twin's reports point at the located spot,
  and most arrays of each have delivered nothing else from that way. A backlog's twin then gets no line. One that has a line already is retracted with `merged_into`.
- **What lost:** A retraction by time, since it calls real shots false. Letting only a quarter of the arrays have a second report from that way, since one other shot in line with the spot then kept a twin.
  Merging two located events by this rule, since it kept the one with the worse time, and made two other worlds fail.
- **Limits:** A twin stands if its arrays have no headings, if its reports came more than 4 s from the shot's or among hundreds of others, or if the leader changes in the moment between the shot's line and the comparison.
- **Tests:** `tests/site/test_twins.py`, and seed 4 of `tests/site/test_any_order.py`.
