# Damage to old history in a large archive was found late, or never

- **Found by** a review of the known limits (by a model).
- **How it showed.** An archive over 128 MB was checked only in its newest blocks, so all three copies could decay unseen.
- **Cause.** Nothing read old history unless a user did.
- **Fix.** Each node checks its whole archive ten minutes after it starts and then daily, in a process of low priority, and
  replaces a damaged one from another node. The indexes now have [copies](key-frame-bit-unseen.md) to be checked against.
- **Limits.** A single
  node has no copy: it stops if it reads a damaged block, and needs a backup.
- **Test.** `test_the_daily_check_notes_a_damaged_old_block_and_stops_at_other_damage`.
