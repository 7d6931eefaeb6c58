# A restore refused a sound copy of a chain, because the original was damaged

- **Found by** an independent test of the fixes to backups (by a model). No release had it.
- **How it showed.** One byte of the original first backup had rotted. A restore from the copy blamed the copy, and named no other file.
- **Cause.** Each segment was read only from the first backup that carries it, which was the one at its original path.
- **Fix.** A damaged segment is read from the next backup that carries it. If none is sound, the message names a damaged file.
- **Left.** A drill of a copy also reads the originals while they are in reach, so it shows the copy to be whole only on another machine.
- **Test.** `test_a_sound_copy_of_a_chain_is_restored_though_the_original_is_damaged` in `tests/cluster/test_fetching.py`.
