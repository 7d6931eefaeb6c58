# A node that returned late after a lossy `recover --without` overwrote the only copy

- **Found by** An independent test of the operator's tools, and one of the core (by models).
- **How it showed.** It came back 85 s later with 50 reports that the site had gone on without. It copied another's archive over its own.
- **Cause.** Its last entry was compared with the log's, which by then had been trimmed. A copy replaced any sound archive.
- **Fix.** A copy replaces a sound archive only if it has that archive's last report and last line, and each of its settings or a later version. Otherwise the node exits.
- **Second fix.** The node gave up its etcd folder before it found out, and with it the last second that its archive had yet to take in. It now reads those entries first, and keeps them in the file `log-end` until the site's log or a copy is seen to have them. They count in the comparison, so a fork within that second is found too. Holding the vote back until the copy has come would have left every returning replica without one for as long. Setting the whole etcd folder aside would cost 130 MB or more at each restart, and would find no fork.
- **Third fix.** The last entry or two, which the node does not know to be committed, cannot show a fork: a leader that dies under load ordinarily has such entries, and the others replace them. They were dropped, though after a lossy recovery they may have been acknowledged. Now, unless the log is seen to have them, the node reads their reports and changes against its own archive, keeps those in a file, and sends them again once it serves. The log counts a report once, and a change only if nothing that it rests on has been written since. A revocation counts even then, if its caller's token does. Reports whose token has been revoked since are stored as withdrawn. A shorter limit on history is never repeated. Appending the entries themselves was rejected, since their reports name arrays by number and are void after 20 s.
- **Cost.** A request that failed as its node died can take effect when that node returns.
- **Left.** A lost setting that the site has since written more often passes for its earlier version. The later word stands, as it would have with no fork.
- **Test.** `test_a_copy_does_not_replace_an_archive_that_has_records_which_it_lacks` and the two tests after it, in `tests/cluster/test_forks.py`, and `tests/cluster/test_last_requests.py`.
