# A backfill's process reached 2 GB

- **Found by:** an independent test of a province on six machines (by a model).
- **How it showed:** after outages, the largest backfill had 2,042 MiB.
- **Cause:** that process was not traced, but one way to such a size was shown. Where 300 reports a second were owed, a look covered up to 120 s. It holds all the reports and events of its ground, owed or not, and the whole site's index of lines for that time. With 12,000 arrays as the whole site, it took 1.4 GB.
- **Fix:** a window covers at most 480,000 seconds of arrays, so 40 s for that part, which takes 0.9 GB. Parts of up to 4,000 arrays are as before.
- **Test:** `test_a_large_part_s_windows_are_short_enough_to_hold_in_memory` in `tests/site/test_debts.py`.
- **Still open:** on an overloaded reserve, backfills stood at about 1.1 GB and three of twenty machines had one that briefly passed 2 GB. They no longer hold the whole site's unarchived reports, which was 0.2 GB or more of that. The rest was not traced, and a look still holds the whole site's index of lines for its span.
