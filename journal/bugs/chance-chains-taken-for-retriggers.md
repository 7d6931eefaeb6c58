# On busy ground, chance pairs of reports were learned as retriggers

Timing the locator against 0.5.0 on an uneven site of 9,000 arrays showed lower recall and far longer waits. The even scenarios had shown neither.
Where sounds are thick, a few pairs of reports from one direction share a gap by chance. Four such chains made a habit, and two spread it to another array,
whose real reports were then dropped. The first guess, that the wait in crowds was to blame, was wrong.

`python -m bench.locator` on `simulate park --arrays 9000 --duration 40 --seed 7301 --uneven`, which is the world that the fix was chosen on:

| Variant | Recall of sounds that four heard | Wait after the third report, p95 / p99 |
|---|---|---|
| Release 0.5.0 | 99.96% | 0 / 207 ms |
| Habits from 4 chains, or 8 occasional ones, or 2 at a known gap | 99.69% | 315 / 1,247 ms |
| The same, with no waiting in busy districts | 99.70% | 214 / 1,239 ms |
| The same, with no habits above 1.25 sounds a second a km² | 99.82% | 251 / 1,076 ms |
| 12, 8 and 2 chains | 99.77% | 214 / 834 ms |
| **10, 10 and 4 chains** | 99.96% | 122 / 416 ms |
| No learned habits at all | 99.96% | 122 / 416 ms |

A detector that fires twice still leaves 0.3% twins. The waits remain longer than 0.5.0's; the wait in busy districts is the likely cause. The test is
`test_chance_chains_on_busy_ground_teach_no_habit` in `tests/locate/test_retriggers.py`.
