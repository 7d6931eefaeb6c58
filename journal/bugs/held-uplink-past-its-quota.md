# An uplink that had been answered 202 was dropped if it proved to be past its quota

- **Found by** a reading of the code (by a model).
- **How it showed.** A new array's uplink was held while the log had no majority. When the log came back and refused its name, it was gone.
- **Cause.** Only a revoked or limited token had its held uplinks kept.
- **Fix.** It stays on the disk, is listed as a fault, and is tried every 10 s until there is room. Damage to the file of held uplinks is now listed
  as a fault too.
- **Left.** A held uplink is still lost with the disks of all the nodes that got it. Copying it to a peer has not been tried. It adds little where
  every replica is subscribed or listed, since each that runs has its own copy, and a lone survivor has no peer. It would help where a webhook lists
  one node. To refuse the uplink instead would lose it for certain, since no radio server resends.
- **Test.** `test_a_held_uplink_that_proves_past_its_quota_is_stored_once_that_is_raised` and `test_damage_to_the_held_uplinks_is_listed`.
