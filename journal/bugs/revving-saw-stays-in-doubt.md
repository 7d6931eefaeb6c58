# A saw that was heard rev by rev stayed "saw or engine"

- **Found by** an independent test of the alerts (by a model).
- **How it showed.** After 79 s at one spot its incident still had the doubt `engine`, which caps the confidence at 0.9. A tool with a higher `min_confidence` was never told.
- **Cause.** Only runs were asked whether they had stayed put, and each rev is located as a bang.
- **Fix.** A rev loses the doubt if its incident has three lines, and a saw's event at the same place from 20 s before. The manual gives the caps beside `min_confidence`.
- **Test.** `test_so_may_a_saw_that_is_heard_rev_by_rev` in `tests/site/test_doubts.py`.
