# Slow HTTPS clients cost 1.2 MB each

- **Found by** an independent stress test (by a model).
- **How it showed.** 2,500 of them took a node to 3.3 GB.
- **Cause.** A writer waited only at the transport's own high-water mark, which for TLS is 512 KiB.
- **Fix.** Every connection's mark is 16 KiB.
- **Test.** `tests/cluster/test_connections.py`: `test_little_waits_for_a_slow_client_over_https`.
