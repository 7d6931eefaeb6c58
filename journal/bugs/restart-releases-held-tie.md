# A restart took a heartbeat for a sound, and released a tie that was held back

- **Found by** an independent test of new fixes (by a model), by reading. It was reproduced in one process, and not on a live site.
- **How it showed.** An array of a quiet site was carried 200 m and tied there. The tie was held back until a sound should place it. Heartbeats then set its clock,
  and the service restarted. The tie was given to the old place, where it contradicted the first, and a site of two ties lost its latitudes.
- **Cause.** An epoch did not say when an array last heard a sound, so a restart took its clock's reference time for that. After hours of silence receipts set a clock too, and move that time.
- **Fix.** An epoch has a table, `unheard`, with the time of the last sound of each array whose clock has a later reference. On a busy site it is nearly empty.
  An epoch of an earlier release has none, and is read as before.
- **Options that lost.** Storing every array's time would change every row of every epoch. Disregarding the clocks that receipts have set would put old, right ties in doubt.
- **Test.** `tests/calibrate/test_places.py`: `test_a_restart_does_not_take_a_heartbeat_for_a_sound_that_bears_a_held_tie_out`.
