# A single node started as a new site beside its spare, and overwrote it

- **Found by** An independent test (by a model).
- **How it showed.** With `archive.sqlite` and `log.sqlite` both gone, the node was ready with none of its 6,000 reports. A revoked token worked, and the sound spare was replaced half a minute later.
- **Cause.** Only a restored site refused to start without an archive. A new log begins at 0, so the spare counted as ahead of it, and was passed over.
- **Fix.** The node refuses if a spare or a segment shows that it had a history, or if the spare has records that the archive and the log lack. `backup --incomplete` takes the spare. With the log whole, a plain `backup` does.
- **Test.** `test_a_node_that_has_only_its_spare_refuses_to_start_and_can_be_backed_up_from_it` and the two after it, in `tests/cluster/test_spare.py`.
