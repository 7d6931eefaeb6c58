# A saw on a hill was taken for an aircraft, and never reported

- **Found by** an independent test in hand-made forests (by a model).
- **How it showed.** A saw ran for two minutes, 100 m up the side of a valley whose floor the arrays covered. None of 10 got a
  line, as in release 0.4.0. So it went for a saw 100 m below a plateau, for a motorbike on the slope, and for most saws
  on a bare hill among the arrays.
- **Cause.** Only the sort `ALOFT` could be far from the plane through the arrays. That evidence was counted again at every
  fit, so it outweighed standing still. So did a saw's being louder than its label's bangs.
- **Fix.** The sorts on the ground take the heavy-tailed prior of `locate/fit/hills.py` ([the options](../hills.md)). And a run that
  has stayed put where a hill could be, for longer than an aircraft would, is no aircraft. All 10 saws are now located.
- **Cliffs.** That fix stopped at 35°. There is now [no limit of slope](../hills.md#no-limit-of-slope). A helicopter that hovers has the rays of a saw on a
  cliff, so it gets lines at the place below it.
- **Test.** `tests/locate/test_hills.py`: `test_a_saw_on_the_side_of_a_valley_is_located` and `test_a_saw_on_top_of_a_cliff_is_located`.
