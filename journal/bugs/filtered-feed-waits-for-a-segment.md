# A filtered feed could hold up its node for 3 s

- **Found by:** A reading of the archive (by a model).
- **How it showed:** A new revision of an old event needs that event's earlier lines. If their segment had yet to be
  fetched, the event loop waited, and after 3 s the service restarted.
- **Cause:** Those lines were read through the ledger's own reader, which waits for segments.
- **Fix:** The read asks for the segment, and fails at once. The node's streams end, and their clients resume from their
  cursors.
- **Test:** `test_a_revision_s_past_is_asked_for_but_not_waited_for` in `tests/cluster/test_missing_segments.py`.
