# Faint sounds took healthy arrays out of use

- **Found by:** An independent test of arrays' places (by a model).
- **How it showed:** With four faint sounds a second and a shot every 200 s, 11 to 42 of 42 sound arrays were set aside
  within half an hour, and most of the map lost its ties.
- **Cause:** Every located sound was given its kind's half range, which is learned only from sounds with five reports or
  more. Arrays far out of earshot were then found to have missed it.
- **Fix:** A sound's range is bounded by the radius within which as many arrays stand as reported it. That replaces the
  special case for rain. Bounding it by the hearers' mean range still lost 2 to 5 arrays, since one chance report from
  far off doubles that. On two of five new seeds the checker still withdrew 13 and 42 arrays, for missing sounds that
  owed a report to chance. So where most sounds have under five reports, only the others are trials. Over six seeds, two
  arrays in 252 are still set aside.
- **Test:** `test_faint_sounds_take_no_array_out_of_use` and `test_among_faint_sounds_only_the_loud_ones_test_the_map`
  in `tests/calibrate/test_map_evidence.py`.
