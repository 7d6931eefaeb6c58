# Damage to an index hid an event from searches until the daily check

- **Found by** A review of the known limits (by a model).
- **How it showed.** A flipped bit in the events' table or its indexes, or in those of report times, made a search answer
  without a row.
- **Cause.** SQLite's pages have no checksum, and only the whole check compared them with their copies.
- **Fix.** Each index that a search goes by has a copy with the same order, and a statement is run on both. If the answers
  differ the archive is damaged, and the client gets 503. Checksums of pages lost: Python's SQLite has no such file layer.
  The cost is a second run of each statement.
- **Cost.** 115 bytes more an event. Indexing a million events of an earlier release takes 3.2 s of CPU, where it took 1.1 s. In one
  run each of `python -m bench.archive year --days 1` on a busy machine, a page of events went from 7 to 9 ms, one of incidents
  from 21 to 36 ms, and recognising an old repeat from 3 to 7 ms.
- **Test.** `test_no_flipped_bit_of_an_index_changes_what_a_search_finds` and `test_damage_outside_the_blocks_is_found` in
  `tests/store/test_archive.py`.
