# A replica that rejoined waited for a silent peer, though a majority answered

- **Found by** an independent check of restarts and changes of nodes (by a model).
- **How it showed.** Of five replicas, with one paused, another that restarted answered 503 for 10 to 20 s.
- **Cause.** A new etcd member asks every other for its version before it starts, and waits 10 s for a handshake that never
  comes. It may first lose 10 s more in asking that one for the list of members. The node served nothing until it had its
  vote.
- **Fix.** A node serves as soon as its service has caught up, through the others' members. The vote, and with it `/readyz`,
  still takes those 10 to 20 s. etcd refuses a list of members that leaves the silent one out, and removing that member would
  cost the site a voter that may be back in a moment.
- **Other ways that were weighed, and not tried.** etcd 3.4 has no flag for that wait. A member with a write-ahead log skips the question, but
  making one for it would forge Raft's state, and keeping the old one is what rejoining must not trust. A proxy that refuses connections to
  the silent member would sit in the way of all of Raft's traffic. The wait costs no data, and needs two of five replicas in trouble at once.
- **Test.** `test_a_replica_with_no_vote_serves_and_is_shown_as_failing`.
  `test_a_replica_regains_its_vote_without_waiting_for_a_silent_one` is expected to fail.
