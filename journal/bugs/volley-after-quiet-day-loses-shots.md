# A volley after a quiet day was taken for a running source

- **Found by:** An independent test of field conditions (by a model).
- **How it showed:** Three shots were fired from one spot about once a day. 12 of 180 and 9 of 179 had no event of their own,
  and 20 and 9 `lasting` events stood that mixed their reports.
- **Cause:** There were three.
  1. A run is weighed against a volley by whether its reports were made within 0.3 s of each other. Clocks that have drifted
     for a day spread one shot over more, so three shots looked like seven that most arrays had missed.
  2. The odds on a run have a floor, so that a saw is found in a silent forest. Bangs have none, so there a run of gunshots
     was presumed likelier than a volley.
  3. The backfill broke up no event on the word of clocks that were 30 ms unsure, even one that far vaguer clocks had made.
- **Fix:** For reports labelled `gunshot` the span grows with the clocks' errors, up to 1 s, and the floor does not count. Other
  labels keep both: by the formula, a saw that is reported every second would lose to a volley in so long a span. The backfill
  spares an event only if its own clocks were about as sure as the present ones. The first change alone left 4 of 180 lost. The
  second changed nothing in that world, but in a forest that is always quiet it took runs from 19 to 0 in 40 volleys. With the
  third, 0 of 180 and 1 of 179 are lost. The cost is that a running source which is labelled `gunshot` gives more bangs and
  fewer `lasting` events in a quiet forest.
- **Test:** `test_a_volley_that_is_heard_with_vague_clocks_is_no_running_source` in `tests/locate/test_volleys.py`, and
  `test_a_volley_that_vague_clocks_mixed_up_is_sorted_out_by_clocks_that_are_less_vague` in `tests/site/test_past.py`.
