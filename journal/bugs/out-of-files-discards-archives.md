# Three nodes that ran out of file descriptors all set their archives aside

- **Found by** an independent stress test (by a model).
- **How it showed.** After a surge of 4,150 feed clients a node under a limit of 4,096 files, no node had an archive, and the
  site stayed down.
- **Cause.** Each sync opened the file afresh, and any error of that was taken for damage. A replica then moved its archive
  away before it knew that another had one.
- **Fix.** The writer keeps its descriptor. A damaged archive stays in its place, counting as position 0, until a copy has
  arrived and been checked whole. If no node has one, the node checks its own file whole, and goes on if that is sound. An
  archive that cannot be read yet no longer passes for an empty folder.
- **Test.** `test_no_archive_is_set_aside_until_a_sound_copy_has_come`,
  `test_a_lack_of_descriptors_fails_no_sync_and_is_no_damage`.
