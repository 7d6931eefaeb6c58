# A well region is marked degraded among busy camps

- **Found by** the scenario table.
- **How it showed.** `bench/scenarios.py camps --generator second --first-seed 31001 --seeds 1 --ties with` has a well region
  `degraded` for 2.1% of the time, where 1% is allowed. 0.4.0 and 2b142e1 pass. It is one spell of 32 s, in which 42 of 200 arrays are withheld. Recall is 99.78%, against 0.4.0's 99.79%.
- **Cause.** A false alarm of the [test for a warp](../slumps-and-slight-faults.md) (`validate/findings.py`). It adds up hearers that are off time as if they were independent.
  One sound had five, which is 10 nats, and 10 raise the alarm. Among camps the window holds few spots, so little stood against it.
- **Tried.** Capping what one sound counts for. Either cap takes that district under the alarm, and leaves truly stretched ones in use for longer.
  Seconds until the wrong arrays stop, by `python -m bench.corruptions "stretch 30%" "stretch 8%"`:

| Hearers that count | Seeds 11001 to 11003 | Seeds 11004 to 11006 |
|---|---|---|
| All, as shipped | 15, 15, 15, 15, 15, 28 | 15, 15, 15, 15, 16, over 50 |
| Three | 47, 15, 15, 33, 15, 44 | not run |
| Four | 16, 34, 15, 15, 16, 16 | 15, 15, 15, over 50, 16, over 50 |

- **Fix.** One sound counts for at most 8 nats, and a district whose alarm then comes later has its ellipses widened meanwhile: [odds-that-widen-ellipses.md](../odds-that-widen-ellipses.md).
- **Test.** `tests/calibrate/test_findings.py`: `test_a_district_is_not_taken_to_be_warped_for_one_sound_that_it_hears_off_time`.
