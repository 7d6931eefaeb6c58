# Withdrawing a token whose reports a second token had also brought stalled every node (in part open)

- **Found by** An independent test of the core (by a model).
- **How it showed.** With 17.5 million such reports, each node stood still for 9 s and took 2 GB, at every later withdrawal and start too. With less memory it never started again, and called its archive damaged.
- **Cause.** All of the token's copies were joined and sorted at once, on the event loop. Zstandard's lack of memory was taken for a failed checksum.
- **Fix.** They are read a chunk at a time, and again only if another sender's withdrawals change. The node's peak is 261 MB, and an unrelated withdrawal costs nothing. A lack of memory is raised as one.
- **Second fix.** The one withdrawal still held the nodes up for 2 to 3 s. Now a notice of it goes into the log first, if there are over two chunks to read. Every node reads them a slice at a time, and the withdrawal is written when the node that was asked has finished. The notice changes no answer: a node that is behind reads the rest at once. On three nodes the longest acknowledgement was 0.1 s, and a shot took 0.03 s.
- **Not chosen.** Reading after the withdrawal: the leader relies on every locator learning of it at the same report.
- **Cost.** The withdrawal takes effect some seconds later, and `soundfix withdraw` waits up to 5 minutes for it.
- **Left.** Each start reads the copies again, which takes up to 2 s in that case.
- **Test.** `test_copies_are_read_a_chunk_at_a_time_and_only_if_a_withdrawal_bears_on_them` and the next three in `tests/cluster/test_copies.py`, and `test_a_lack_of_memory_is_not_taken_for_damage` in `tests/cluster/test_salvage.py`. `test_a_node_starts_without_reading_all_of_a_withdrawn_tokens_copies` is expected to fail.
