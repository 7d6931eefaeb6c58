# Withdrawing a token whose reports a second token had also brought stalled every node (in part open)

- **Found by** An independent test of the core (by a model).
- **How it showed.** With 17.5 million such reports, each node stood still for 9 s and took 2 GB, at every later withdrawal and start too. With less memory it never started again, and called its archive damaged.
- **Cause.** All of the token's copies were joined and sorted at once, on the event loop. Zstandard's lack of memory was taken for a failed checksum.
- **Fix.** They are read a chunk at a time, and again only if another sender's withdrawals change. The node's peak is 261 MB, and an unrelated withdrawal costs nothing. A lack of memory is raised as one.
- **Left.** That one withdrawal still holds the nodes up, for 3.1 s in one run of that case and under 2 s in another, and each start takes 2 s longer. Reading in the background was not built: the leader relies on every locator learning of a withdrawal at the same report.
- **Test.** `test_copies_are_read_a_chunk_at_a_time_and_only_if_a_withdrawal_bears_on_them` in `tests/cluster/test_copies.py`, and `test_a_lack_of_memory_is_not_taken_for_damage` in `tests/cluster/test_salvage.py`. `test_the_log_goes_on_while_a_withdrawn_tokens_copies_are_read` is expected to fail.
