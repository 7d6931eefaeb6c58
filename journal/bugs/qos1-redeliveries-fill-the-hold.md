# Each reconnection in an outage held the same uplinks again

- **Found by:** A reading of the code (by a model), which did not show it on a running site.
- **How it showed:** The broker sends every unacknowledged message again, and each copy took room.
- **Cause:** The hold was a list.
- **Fix:** It is keyed by sender, array and frame. Little stays unacknowledged in any case.
- **Test:** `test_an_uplink_that_comes_again_while_it_is_held_takes_no_more_room` in `tests/connectors/test_hold.py`.
