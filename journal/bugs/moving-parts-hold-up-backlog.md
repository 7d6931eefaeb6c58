# While parts split and merged, a backlog stayed unlocated

- **Found by:** an independent test of the limits (by a model).
- **How it showed:** 180 s after its backlog came in, an outage had 69% of its events, on a site that had been idle for 90 s.
- **Cause:** a new owner took every suspect for a gross one, and any gross suspect held all sweeps until the feed had been read back. That reading began again at each split or restart, and built the past's clocks anew for each line.
- **Fix:** the checkpoint keeps each suspect's cursor, and whether it is gross. A release of arrays leaves the reading where it is. Only the gross arrays' own debts, and sounds with a suspect report, wait for it. Lines of one time share their past clocks.
- **Test:** the two tests of suspects in `tests/site/test_catching_up.py`.
- **A second cause:** a run with that fix had no gross suspects, and still left the outage unlocated. Each new owner swept the cold start's ranges first, and owed again what old epochs had spoiled. [Both are mended](../debts-as-ranges.md), and the same file tests them.
- **A third cause:** in that run, on a machine with other work, each part's backfill got under a tenth of a processor. Beside busy cores, all of a machine's backfills and districts were kept to one. They are now [lent those that stand idle](../lending-idle-processors.md), which `tests/cluster/test_idle_processors.py` tests. The original case has not been run again.
