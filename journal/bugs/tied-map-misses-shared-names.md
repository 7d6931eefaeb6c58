# A map from ties did not notice two devices under one name

A review of the two maps (by a model) found it. Both devices' reports were read at one tie, and nothing told the operator.

**Cause.** Only the map from sounds looked for shared names, and only among detections, of which a quiet site has few.

**Fix.** The map from ties follows both the detections and the heartbeats, and marks a shared name `unconfirmed`, with
the reason `shared_name`. It stays in use, since fits leave out the device that is not at the tie.

**Tried and removed.** Taking the name out of use, as the map from sounds does, cost three of 45 shots in one world, and
saved no miss.

**Test.** `test_two_devices_under_one_name_are_noticed`.
