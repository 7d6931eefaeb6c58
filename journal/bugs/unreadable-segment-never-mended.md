# A segment with a bad sector was never mended

- **Found by:** An independent test of the log and the archive (by a model).
- **How it showed:** Reading one file failed with EIO. The node showed no fault, refused every export, and located none
  of 5 late shots of that day. Its daily check ended at that file.
- **Cause:** Only a missing file or a wrong checksum counted as damage, and any other error as passing.
- **Fix:** EIO, EBADMSG and EUCLEAN from a segment's file are damage, so it is fetched again.
- **Test:** `test_a_bad_sector_counts_as_damage_and_the_check_goes_on` in `tests/cluster/test_missing_segments.py`.
