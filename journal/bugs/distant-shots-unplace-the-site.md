# Distant bangs or thunder made a quiet site throw its map away

- **Found by:** An independent test of arrays' places (by a model).
- **How it showed:** After about fifty bangs from 2 km beyond the edge, all 30 arrays lost their places, and none of the
  next 15 shots was located.
- **Cause:** Far sounds are rightly not located, so the frame was idle. That the linker found the arrays hearing the
  same sounds was taken for proof against the map. Its map was never looked at.
- **Fix:** The linker's map must locate sounds that the frame does not. All 15 shots are located. See [a second
  map](../a-second-map.md).
- **Test:** `test_bangs_from_far_beyond_a_quiet_site_do_not_end_its_map` in `tests/calibrate/test_map_evidence.py`.
