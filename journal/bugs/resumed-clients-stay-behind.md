# Clients that had been away for 10 s stayed 40 s behind, and nothing said so

- **Found by:** An independent test of the limits (by a model).
- **How it showed:** 918 of 1,000 clients of one filter were still behind after 70 s, on a node that had served them
  live with ease.
- **Cause:** Each client that was behind filtered and wrote out its own lines, so one round of them took longer than the
  feed needed for as many lines.
- **Fix:** What is written out for one is kept for others with the same filter and role. A stream that the node has kept
  waiting for 30 s is a problem, and the longest wait is a metric with a rule.
- **Test:** `tests/web/test_clients_that_are_behind.py`.
