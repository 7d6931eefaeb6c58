# Shots in a section that was chosen with no network did not ring

An independent test of the map (by a model) found it, in 4 shots of 20.

**Cause.** The old section's feed lived on until a load succeeded. If it came back first, it moved the cursor past the
shot, and the load took the shot as known.

**Fix.** The page keeps the cursor of the first try until a load succeeds. The test is `tests/web/test_map_page_sections.py`.
