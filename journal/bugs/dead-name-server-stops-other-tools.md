# One tool's name that could not be looked up stopped the alerts to all

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** The name server fell silent. A webhook whose name was in `/etc/hosts` had no alert 120 s after a shot.
- **Cause.** Each try to reach the TAK server began a new look-up. uvloop runs two at a time, each took 10 s or more, and a timeout does not
  take one off the queue.
- **Fix.** Each tool and broker has its own thread for look-ups, with one under way at a time. If that fails or takes over 0.5 s, the last good
  addresses are used. Apprise already looked names up on its own threads.
- **Test.** `tests/connectors/test_resolver.py`.
