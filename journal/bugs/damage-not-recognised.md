# One flipped bit in the archive's first page kept a replica out for good

- **Found by** an independent test of disks and clocks (by a model).
- **How it showed.** With a bit flipped in the schema or the header, the node waited as for a full disk, or exited with
  `UnicodeDecodeError`.
- **Cause.** Only two of SQLite's result codes counted as damage, and the check looked at neither the schema nor whether the
  file could be written.
- **Fix.** The check compares the columns and indexes with the expected ones, and at start tries a write. Within the check,
  any error but those that may pass (room, memory, descriptors, locks) is damage. Elsewhere an odd error only leads to a
  check: taking it for damage would let one bad statement stop every replica.
- **Test.** `test_damage_to_the_header_or_the_schema_is_found`.
