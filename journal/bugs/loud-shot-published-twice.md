# A very loud shot was published twice

- **Found by** an independent test of places (by a model).
- **How it showed.** 16 to 25 of 40 shots that carried 2.5 km had a second event at the same time and place.
- **Cause.** Only arrays within the usual range expect a sound, and a track holds 48 reports. The rest found the sound again,
  and looked for a twin only among the sounds that their own nearest member expected.
- **Fix.** Before its first line a track asks the array nearest its source. If a named track coincides with it, and few
  arrays gave a report to each, it gets no event. On four seeds 0, 0, 1 and 0 of 40 are left. A first try, for tracks whose
  members were all farther out, left 20: a full track is often split into two that are equally near.
- **Test.** `tests/locate/test_doubtful_geometry.py`: `test_a_shot_that_is_heard_far_beyond_the_usual_range_is_one_sound`.
