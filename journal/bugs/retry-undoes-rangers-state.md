# The retry of a refused update took an EarthRanger event from the ranger who had taken it up

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** An update was refused, a ranger made the event `active`, and the retry made it `new` again.
- **Cause.** The fix of [failed-update-leaves-event-active](failed-update-leaves-event-active.md) put the state back whether
  or not the failed edit had landed.
- **Fix.** The note holds digests of the edit's title and of the event before it. The state is put back only if the event
  shows the edit. Notes belong to the stored place, and no longer outlive a term in memory.
- **Test.** `tests/connectors/test_nothing_is_dropped.py`:
  `test_the_retry_of_a_refused_update_leaves_the_event_with_the_ranger_who_took_it_up`.
