# A link that changed by under 0.3 s bent its arrays' clocks

- **Found by:** An independent test of quiet tied sites (by a model).
- **How it showed:** Shots stood twice, and half of those on the border between two links missed their ellipses for a day.
- **Cause:** Steps were sought in one clock at a time. So slight a step was missed, or found in only some arrays and overstated. Sounds could not then undo it, since they counted only how many hearers each reading joined, and both joined nearly all.
- **Fix:** `tied/slight_steps.py` measures every clock's step at each moment, and asks whether they fall into one group that stood still and one that moved alike. That is put down to the link, and each new run keeps what was known of its crystal.
  While it is unclear which arrays moved, all clocks count as vaguer. A sound that fits the other reading better by four nats overturns it.
- **Figures:** These are six worlds of `bench.quiet_conditions`, in which about half of the arrays turn 0.1 to 0.3 s slower after four days. No step was found in 19 worlds with steady links, and replays take about 7% more CPU time.

  | Slower arrays | Missed: before | now | Median semi-major: before | now |
  |---|---|---|---|---|
  | On one side of a line | 6.5% | 4.0% | 12.4 m | 12.0 m |
  | Chosen at random | 0.7% | 0.2% | 17.0 m | 12.2 m |

- **What failed:** Seeking the shared step after the single ones left it too few arrays. Dating it only to its pool of receipts put early receipts into the new runs, which then showed a second, false step.
- **Open:** All the misses that are left are in one world. Its change of 0.13 s was on a radio so uneven that each step had a sigma of 0.08 s.
- **Test:** The tests of slight changes in `tests/calibrate/test_tied_clocks.py`.

**That fix is undone, and the bug is open.** A second independent test (by a model) made a link 0.25 s slower for half of every three hours. The changes that were put down to the link did not cancel,
so those clocks were 7.5 s out after three days, and 29 of 69 shots stood twice. Probably the short runs had too few receipts to show the steps back. Snapping each change to a delay that the link has had, and
bounding the sum that no sound has confirmed, have not been tried. The code and its tests are in commit eb575016. `test_a_slight_delay_that_comes_and_goes_does_not_add_up` fails with it.

**It is in use again, and the bug is closed.** [A delay for each link](../a-delay-for-each-link.md) says what made the changes add up.
