# Arrays that were all redeployed were never placed again

- **Found by:** An independent test of arrays' places (by a model).
- **How it showed:** 42 arrays were switched off and put down 3 km away. Twenty minutes later all were `rebooted` at
  their old places, and none of 2,400 sounds was located.
- **Cause:** A linked frame with any placed array was only ever laid over the old map. The two disagreed, so the new one
  was thrown away at every try.
- **Fix:** A linked map that locates sounds which the old places cannot ends those placements, and is founded. All 2,400
  are located. See [a second map](../a-second-map.md).
- **Test:** `test_arrays_that_are_all_switched_off_and_redeployed_are_placed_again` in
  `tests/calibrate/test_map_evidence.py`.
