# Over HTTPS, a slow client's download was cut short

- **Found by** an independent check of a record against the promises (by a model).
- **How it showed.** At 4 kB/s, `curl --http1.0` exited with 0 and had 41 to 70% of an export.
- **Cause.** A connection that is not kept is closed when its handler ends. The TLS layer gave the unsent rest 30 s, and then dropped it.
- **Fix.** It has half an hour. Such a connection counts as idle, so it still makes room when the node has too many.
- **Test.** `tests/web/test_slow_https.py`.
