# A node that returned late after a lossy `recover --without` overwrote the only copy

- **Found by** An independent test of the operator's tools, and one of the core (by models).
- **How it showed.** It came back 85 s later with 50 reports that the site had gone on without. It copied another's archive over its own.
- **Cause.** Its last entry was compared with the log's, which by then had been trimmed. A copy replaced any sound archive.
- **Fix.** A copy replaces a sound archive only if it has that archive's last report and last line, and each of its settings or a later version. Otherwise the node exits.
- **Left.** The node gives up its etcd folder before it finds out, and with it the last second that its archive had yet to take in. Holding the vote back until the copy has come would leave every returning replica without one for as long. A lost setting that the site has since written more often passes.
- **Test.** `test_a_copy_does_not_replace_an_archive_that_has_records_which_it_lacks` in `tests/cluster/test_forks.py`.
