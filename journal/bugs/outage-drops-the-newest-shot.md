# After an outage, old alerts were sent and a new gunshot never was

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** An SMS gateway was down for five minutes while ten incidents waited. A shot six minutes after its return was only counted, and
  then the ten came in full.
- **Cause.** Waiting openings counted toward the `limit`, and the oldest kept their places. Each rested for ten minutes, even after another message
  had arrived.
- **Fix.** Only openings that have arrived count. One that is on its way makes the next wait, and does not fold it. A success ends all rests, and the
  newest go first, so the oldest are folded. A new gunshot passes the limit. See [the design](../what-reaches-a-phone.md).
- **Test.** `test_after_an_outage_a_new_shot_goes_at_once_and_what_waited_follows` and
  `test_a_gateway_that_was_down_all_night_is_tried_seldom_and_then_sent_no_flood`.
