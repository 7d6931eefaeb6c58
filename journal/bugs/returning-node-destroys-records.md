# A node that returned late after a lossy `recover --without` overwrote the only copy

- **Found by** An independent test of the operator's tools, and one of the core (by models).
- **How it showed.** It came back 85 s later with 50 reports that the site had gone on without. It copied another's archive over its own.
- **Cause.** Its last entry was compared with the log's, which by then had been trimmed. A copy replaced any sound archive.
- **Fix.** A copy replaces a sound archive only if it has that archive's last report and last line, and each of its settings or a later version. Otherwise the node exits.
- **Second fix.** The node gave up its etcd folder before it found out, and with it the last second that its archive had yet to take in. It now reads those entries first, and keeps them in the file `log-end` until the site's log or a copy is seen to have them. They count in the comparison, so a fork within that second is found too. Holding the vote back until the copy has come would have left every returning replica without one for as long. Setting the whole etcd folder aside would cost 130 MB or more at each restart, and would find no fork.
- **Left.** The last entry or two, which the node does not know to be committed, are kept if a fork is found, but cannot show one. A lost setting that the site has since written more often passes.
- **Why that is left.** A leader that dies under load ordinarily has such entries, and the others replace them. So counting them as a fork would keep it out after an ordinary crash. They can have been acknowledged only if the site went on from an old copy, and a fork goes unnoticed only if no report or line that the node knows to be committed came after that copy. Sending their reports again would keep them, and has not been built. `test_a_copy_does_not_discard_a_last_entry_that_may_have_been_acknowledged` is expected to fail.
- **Test.** `test_a_copy_does_not_replace_an_archive_that_has_records_which_it_lacks` and the two tests after it, in `tests/cluster/test_forks.py`.
