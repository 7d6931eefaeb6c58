# A withdrawal that reached far back made a node end its core again and again

- **Found by** An independent test of the core (by a model).
- **How it showed.** With 17.5 million reports since `since`, and a second token copying the withdrawn one's, the core ended 9 times in 3 minutes.
- **Cause.** Each entry with copies sent the core the whole bitmap of spared reports, 2.2 MB, which overran its socket.
- **Fix.** Only the bytes that changed are sent. The same case now has no ending, and every shot comes within 0.2 s.
- **Left.** The node still copies the bitmap for each such entry: 0.8 of a core at 120 a second.
- **Test.** `test_the_core_is_sent_only_what_is_newly_spared` in `tests/cluster/test_copies.py`.
