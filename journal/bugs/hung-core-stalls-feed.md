# Open: a leader whose core alone hangs holds the feed for 2.4 s

- **Found by** the fault check ([fault-check.md](../fault-check.md)).
- **How it showed.** Stalls of 2.3 to 2.4 s, against a bound of 1 s. Nothing is lost.
- **Cause.** A node claims its seat until its core has been silent for 2 s.
- **Fix.** None. A busy core is silent for a while too, so a shorter wait would change leaders under load.
- **Test.** `tests/cluster/test_stalls.py`, expected to fail for the bound of 1 s.
