# A node grew as feed clients reconnected

- **Found by:** A [soak](../soak.md) (by a model).
- **How it showed:** Under faults, a node's process grew by 43 to 58 MB an hour.
- **Cause, in part:** The lines that a resuming client reads are kept for other readers. They were a view of a page of
  3 MB, which stayed in memory with them. The cache could so hold 384 MB, where 50 MB was meant.
- **Fix:** The cache keeps a copy of just those lines.
- **Test:** `test_lines_that_are_kept_for_readers_keep_no_page_in_memory`.
