# A replaced machine came back, and the two took the vote from each other

- **Found by** an independent check of restarts and changes of nodes (by a model).
- **How it showed.** Each removed the other's member and added its own, without end.
- **Cause.** A node took any place or seat under its name for one left by its own earlier run.
- **Fix.** A node exits rather than displace a namesake that is running at another address. When it displaces one that is
  not, it records that address as removed, so the old machine exits when it returns. Namesakes that are no replicas show a
  fault, and leave each other's seats alone.
- **Test.** `test_a_replaced_machine_does_not_take_the_vote_back`,
  `test_two_machines_of_one_name_are_shown_and_do_not_fight_for_a_seat`.
