# One reused array kept a new district from calibrating

- **Found by:** An independent test of arrays' places (by a model).
- **How it showed:** 29 new arrays and one from another district stayed `unlinked`, and none of 1,800 shots was located.
- **Cause:** One placed array sent the linked frame to be laid over the old map, which takes four. It was then thrown
  away.
- **Fix:** The arrays without a place are founded whenever the frame is not laid over another. The mender then finds the
  reused one among them. 1,795 of 1,796 shots are located.
- **Test:** `test_an_array_that_is_taken_to_a_new_district_does_not_keep_it_from_calibrating` in
  `tests/calibrate/test_map_evidence.py`.
