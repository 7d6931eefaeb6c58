# A crew's route passed for a slip by two rows, and its swap was not mended

- **Found by** `bench.quiet_conditions`, condition `swapped`, seed 5101. It came with the guard against such slips, and was never released.
- **How it showed.** 11 of 67 lines missed, by up to 170 m, over two days in which the region was `healthy`. Every trial had found the right layout, by up to 158 nats.
- **Cause.** A trial gave no verdict if long runs stepped both ways in any order. A crew that walks up one line of the file and down the next does just that to the file's order.
- **Fix.** Only the order that explains the bursts best is tested for opposite runs. None of that world's lines miss now.
- **Test.** `test_a_crew_is_followed_though_its_route_runs_up_and_down_the_file`, in `tests/calibrate/test_tie_matching.py`.
