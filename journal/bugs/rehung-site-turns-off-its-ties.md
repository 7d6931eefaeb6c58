# After all arrays were rehung, the map turned away from its ties

- **Found by** an independent test of positions and history (by a model).
- **How it showed.** Each of 30 arrays was hung back on its spot, facing any way. In three worlds of six, 60 to 95% of later
  ellipses missed, by a median of 22 to 92 m, and no tie was set aside.
- **Cause.** A turn ends a placement, and a tie stays with the ended one. Old and new placements share no sound, so only an
  array whose turn was too slight to notice joined them, and the new map swung about it by that turn.
- **Fix.** The solve holds an array's successive placements together, by 1.5 m under a Student-t law, if they lie within 10
  m. Letting the tie serve both would not have helped untied sites, whose history would still swing. Those three worlds now
  have no misses, with ellipses of 6 to 9 m.
- **Test.** `tests/calibrate/test_map_evidence.py`:
  `test_the_map_of_rehung_arrays_does_not_swing_about_one_that_was_hardly_turned`.
