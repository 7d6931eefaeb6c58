# One request made a worker fill its disk

- **Found by:** An independent test of the log and the archive (by a model).
- **How it showed:** An export, or one report from an unset clock, took a worker's disk from 10% to 94% full in 6 s. It
  then refused every request.
- **Cause:** The fetcher stored whatever was wanted. It evicted only once a minute, and nothing under ten minutes old.
- **Fix:** A worker evicts before each fetch, whatever the files' ages. If that leaves too little room, the read is
  refused.
- **Test:** `test_a_worker_that_reads_all_of_history_never_fills_its_disk` in `tests/cluster/test_missing_segments.py`.
