# Arrays that were rehung on nearby trees are set aside (open)

- **Found by** an independent test of the quiet forest (by a model).
- **How it shows.** A crew reboots every array of a settled, tied site, and hangs it about 30 m away with no new tie. In the tester's
  worst world, 10 of 36 shots then got no position. Release 0.6.0 located them all, but up to 10 of 36 ellipses missed. In the
  project's own test worlds, as few as 4 of the next 20 shots are located when they come.
- **Cause,** by reading. A rebooted array keeps the few metres of doubt that its old place had. Its times then speak against it, so
  `Retrials` withholds the bursts and sets the array aside, where it should have been fitted again from a looser place.
- **Test.** The last one in `tests/calibrate/test_tied_mending.py` is expected to fail. No fix has been tried.
