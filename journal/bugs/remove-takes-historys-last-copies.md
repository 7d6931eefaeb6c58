# A documented move to new machines left history on one disk

- **Found by** an independent test of outages (by a model).
- **How it showed.** A site went from three replicas to five, and `recover --remove` then took out two old ones. The new ones were ready, but had
  one segment each. The loss of the last old disk took 120,000 reports.
- **Cause.** The command counted only etcd's voters.
- **Fix.** Each node tells the others how many segments it lacks. `--remove` refuses while a remaining replica lacks any or is not ready, or if most
  of them are silent. `--accept-loss` passes that, for a segment that is lost everywhere. A new machine likewise does not take the place of an
  old one while another replica is copying, so the old one can still be started.
- **Not chosen.** `/readyz` could refuse until the copy is whole. But a load balancer would then lose a working node for hours, and for ever after the loss of a segment.
- **What no node can refuse** is the wiping of a disk. The manual now says to wait for `status` before that step too.
- **Tests.** `test_a_replica_is_not_removed_until_the_others_have_all_of_history` and
  `test_a_second_machine_is_not_replaced_while_the_first_new_one_copies`, in `tests/cluster/test_lost_replicas.py`.
