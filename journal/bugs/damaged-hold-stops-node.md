# A flipped bit in `uplinks.sqlite` stopped the node

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** It died at each start with `UnicodeDecodeError`. Other bits left the file unwritable for good.
- **Cause.** Only SQLite's codes for corruption counted as damage.
- **Fix.** Any error that cannot pass does, and the file is tried for writing when it is read. What it holds is lost if its
  schema cannot be read; the file is kept in `set-aside/`.
- **Test.** `tests/connectors/test_hold.py`: `test_a_flipped_bit_in_the_file_s_head_does_not_stop_it_taking_uplinks`.
