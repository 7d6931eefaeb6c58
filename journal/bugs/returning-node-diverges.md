# A node that came back after a lossy `recover --without` kept a history of its own

- **Found by** A reading of the operator's tools (by a model), and then reproduced.
- **How it showed.** Two replicas went on from old disks without the third. When that came back it served 245 reports and they 305: 7 that they lacked, and not 67 that they had. Nothing was logged.
- **Cause.** A node was refused only if its archive was past the log's end, which stops being so within seconds.
- **Fix.** The state keeps a checksum of the last entry applied. A node that starts compares it with the log's entry at that position, and exits if they differ. Its folder is left as it is. **Left:** there is no check for an archive that an earlier release wrote last. If the log no longer has that entry, the node mostly copies another's archive, as any that was away so long.
- **Second fix.** A node that stayed up was not checked. Now, whenever its watch of the log has broken, it reads its last entry again before it takes the next. That costs one read after each change of member.
- **Tests.** `test_a_node_that_stayed_up_does_not_follow_a_log_that_went_on_from_old_disks` and `test_a_node_does_not_rejoin_with_records_that_the_site_has_gone_on_without` in `tests/cluster/test_forks.py`.
