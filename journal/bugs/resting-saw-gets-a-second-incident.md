# A resting saw can get a second incident (open)

It was found while tests of open bugs were written. If a saw's next cut begins with a `delayed` line, it gets a new
incident. That happened after 1 of 16 rests, and after none in release 0.6.0. The cause has not been traced further.
The expected failure is in `tests/site/test_resting_saw.py`.
