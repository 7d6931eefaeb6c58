# A write that reached EarthRanger or TAK over five minutes late stood

- **Found by** a model, while it mended the earlier late writes.
- **How it showed.** A create that a paused proxy held for ten minutes put a retracted ghost back for good.
- **Cause.** The repeats ended after five minutes.
- **Fix.** They go on for a day, through takeovers. A later write still stands: see [late-writes](../late-writes.md).
- **Test.** `tests/connectors/test_nothing_is_dropped.py`: `test_a_write_that_lands_very_late_is_put_right`.
