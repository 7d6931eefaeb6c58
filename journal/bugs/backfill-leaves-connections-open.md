# Each job of the backfill left a connection to the archive open

- **Found by:** A run of two hours under faults, which [traced the memory that grows](../soak.md#a-later-run).
- **How it showed:** The backfill's process held 43 connections, and the background processes grew by 6 MB an hour.
- **Cause:** On a site of one part, each job opened the archive afresh. A reader refers to itself, so it kept its file and its caches until a full collection.
- **Fix:** One core's jobs share a reader, as those of a site of several parts already did. The long run was not repeated, and the growth of the node's own process has other causes.
- **Test:** `test_a_backfill_s_jobs_leave_no_files_for_the_garbage_collector`.
