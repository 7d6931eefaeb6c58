# The slowest arrays take over 20 s to return after a reboot (partly fixed)

- **Found by** the project's own runs of `churn`.
- **How it showed.** The median array was back in 9 to 16 s. In a rebooted district of `grove` 2, four of 24 took 22 to 44 s.
- **Cause.** An array at the edge gets a match only every three to five seconds ([churn](../churn.md)), and those sounds are vaguely located. It had four or five long before it had the 19 nats that a clock needed.
- **Fix.** 14 nats are enough if the clock is within 0.5 s of what receipts say, and the ground is so busy that the next sounds check it within seconds.
- **Test.** `tests/calibrate/test_slow_returns.py`.

Each world below has three reboots of 36 of its 80 arrays, of which 12 also change places. The first three were run with 14 nats for every clock. The last is a new seed, with the rule as it is.
No clock was wrong, and no moved array got one at its old place, before or after.

| World | Median, s: before, after | Over 20 s, of 72 |
|---|---|---|
| `grove` 9300 | 9.1, 7.0 | 22, 12 |
| `camps` 9301 | 9.7, 8.1 | 27, 24 |
| `rifles` 9300 | 12.7, 9.5 | 20, 10 |
| `grove` 9600 | 10.6, 9.0 | 14, 6 |

On tied `churn` 9201 of the second generator, misses went from 0.29 to 0.30% and the semi-major from 12.1 to 11.9 m. Recall stayed at 99.97%.

**Still open.** An array that hears few sounds still takes over 20 s. In `rain` 9302, none was back within 55 s with either rule.
