# `watch` called a shot retracted that had only left the token's section

- **Found by:** An independent reading of the Python client (by a model).
- **How it showed:** A section's operator saw the same words for a real shot across the border as for a false one.
- **Cause:** The client decoded every line as a `Location`, which has no field `elsewhere`.
- **Fix:** Such a line is an `Elsewhere`, a kind of `Location` that keeps the field, and `watch` says what it means.
- **Test:** `test_watch_does_not_call_a_sound_false_that_has_only_left_its_sections` in `tests/web/test_section_tokens.py`.
