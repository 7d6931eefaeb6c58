# The slowest arrays take over 20 s to return after a reboot (open)

- **Found by** the project's own runs of `churn`.
- **How it shows.** The median array is back in 9 to 16 s, and the slowest in 36 s. In a rebooted district of `grove` 2, four of 24 take 21 to 35 s.
- **Cause.** A clock needs three matched reports, and an array at the edge gets one every three to five seconds: [churn](../churn.md).
- **Fix.** None was tried. It costs time and no answer, and a clock from fewer reports could lock on the wrong sound.
- **Test.** `tests/calibrate/test_slow_returns.py` is expected to fail.
