# The reports just after a slight step kept the wrong clock

- **Found by** the project's own benchmarks.
- **How it showed.** After a step of 0.2 s or less in many clocks, up to 39% of the next 20 s of reports stayed mistimed, or had no clock at all.
  In world 9118 of `bench.any_order`, a later outage also moved a step past a live shot, which ended 460 s early.
- **Cause.** A step kept the rough moment that its detector gave it, unless it had a backlog. Clocks that were withdrawn by mistake left gaps.
- **Fix.** [Every step's stretch is solved again](../solving-a-stretch-again.md).
- **Tests.** `tests/calibrate/test_dating.py`. That the step is found only after up to 80 s is still an expected failure in `test_checker.py`.

## Two tests that each failed once

They were `test_a_slight_step_ends_dated_to_three_seconds` and `test_arrays_keep_their_placements_if_the_checker_finds_the_step_first`. Their epochs are the same to the bit under other hash seeds and with memory filled with junk.
More threads, or fewer vector instructions, change the last bits and none of the figures. But both depend on when the rounds fall, which any change in the calibrator's effort shifts. Each was run with 11 other phases of the rounds.

| Test | Failures | Cause |
|---|---|---|
| The slight step | 1 of 33 | The checker stepped the 35 clocks that had not stepped, by 0.14 s. All clocks then agree, so no sound is misplaced, but site time is out by the step until its next check. |
| The checker first | 9 of 11 | In one, the audits mended every clock before the checker found anything. In the one that was traced of the others, four withdrawn arrays had no new clock 40 s later. Their reports were unread, and not misdated. |

In 46 later runs of the slight step, site time was never out. But in three, about 30 clocks that had not stepped were recorded as stepped, some of them both ways. `Resync` had stepped the right ones.
That is an expected failure in `test_dating.py`. One lead is that the radio's usual delay follows the stepped clocks, by up to 30 ms, and so draws the receipts' verdict toward the middle.

Neither cause is mended. The second test switches off both searches that find such a step sooner.

## Why clocks that did not step are listed

Three of the test's five cases were traced, and all go the same way. The checker parts the site into two groups, and withdraws the clocks of one. Here that is about 17 arrays that had not stepped.
They are retimed against the stepped ones, which records the opposite step for each. `Resync` later finds by the receipts which group stepped, and moves them back, which records a second step.
The clocks end right. To drop both records was not tried, since the backfill reads reports again by them. The cure would be to ask the receipts before choosing the group.
