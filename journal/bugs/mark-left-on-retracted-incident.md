# A mark stayed on a retracted incident whose sound lived on

- **Found by** a load run during an upgrade (by a model).
- **How it showed.** One mark was on a retracted incident, and no other incident listed it. That is right for a ghost, and
  the run's record was not kept, so it is not known which it was.
- **Cause.** Reading found two ways. An event that was not the incident's first could not be followed once it had left and
  then been merged. And a sound that was located anew from wholly other reports, as after a withdrawal, was not known for the
  same.
- **Fix.** The archive notes departures. A later event within 2 s and within the ellipses of a retracted one takes over its
  marks.
- **Test.** `tests/web/test_reads_agree.py`: `test_marks_follow_a_sound_that_left_and_was_then_merged_into_another` and
  `test_marks_follow_a_sound_that_is_located_anew_from_other_reports`.
