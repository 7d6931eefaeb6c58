# While parts split and merged, a backlog stayed unlocated

- **Found by:** an independent test of the limits (by a model).
- **How it showed:** 180 s after its backlog came in, an outage had 69% of its events, on a site that had been idle for 90 s.
- **Cause:** a new owner took every suspect for a gross one, and any gross suspect held all sweeps until the feed had been read back. That reading began again at each split or restart, and built the past's clocks anew for each line.
- **Fix:** the checkpoint keeps each suspect's cursor, and whether it is gross. A release of arrays leaves the reading where it is. Only the gross arrays' own debts, and sounds with a suspect report, wait for it. Lines of one time share their past clocks.
- **Test:** the two tests of suspects in `tests/site/test_catching_up.py`.
