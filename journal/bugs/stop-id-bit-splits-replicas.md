# A flipped bit in `marks.stop_id` made replicas differ

- **Found by** an independent test of disks and clocks (by a model).
- **How it showed.** After a restart, one replica had other marks of what each array had sent, so it took other reports for
  repeats.
- **Cause.** The column says up to which report the marks hold, and had no checksum.
- **Fix.** As in [key-frame-bit-unseen](key-frame-bit-unseen.md).
- **Test.** `test_damage_outside_the_blocks_is_found`.
