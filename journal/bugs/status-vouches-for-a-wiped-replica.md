# `status` showed a wiped replica as ready

- **Found by** an independent test of outages (by a model).
- **How it showed.** A script wiped each replica as soon as `status` showed all as ready, and so stopped the site.
- **Cause.** Health went by a node's last beat for 3 s, plus the 10 s of a rest.
- **Fix.** `/v1/status` and `/v1/nodes` ask each node on its own port. One that neither answers as ready nor beats meanwhile gets a fault, and `status` exits with 3 for any fault.
  A paused node delays those calls by 0.5 s, until it counts as down.
- **Not chosen.** Waking the site for fresh beats would have ended all rest while a map is open.
- **Test.** `test_no_answer_vouches_for_a_node_that_has_just_been_killed` in `tests/cluster/test_refilling.py`.
