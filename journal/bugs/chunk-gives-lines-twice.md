# A reader of a growing chunk got some lines twice

- **Found by:** A reading of the archive (by a model).
- **How it showed:** `Archive.chunks_of` gave the last lines of the feed twice to a reader that had read them before.
- **Cause:** The blocks of an unfinished chunk are merged as it grows. The reader's cache kept the blocks that had been
  merged away, and joined them all.
- **Fix:** A block that is read replaces the cached ones that it covers.
- **Test:** `test_a_reader_that_follows_a_growing_chunk_gets_each_line_once` in `tests/store/test_segments.py`.
