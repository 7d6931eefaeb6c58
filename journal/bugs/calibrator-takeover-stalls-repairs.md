# A takeover or a withdrawal stopped calibration for up to a minute

- **Found by** an independent check of a record against the promises (by a model).
- **How it showed.** At Fernmoor's peak, arrays that rebooted just after the calibrator had restarted took 38 to 61 s to return, where 20 s is promised.
- **Cause.** A new calibrator's first round associated up to ten minutes of reports, which its predecessor had followed already.
- **Fix.** It hears at most 50,000 of those, and all that came after the last epoch's newest clock. Small and slow sites read as much as before.
- **Cost.** A busy site's new calibrator has a minute of sounds for its first solve, and not ten.
- **Test.** `tests/calibrate/test_takeover.py`.
