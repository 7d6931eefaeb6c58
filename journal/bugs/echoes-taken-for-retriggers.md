# Among walls, real onsets were taken for retriggers

Learning each detector's retriggers cost 7 of Pittsburgh's 214 found shots. Those reports have no direction. A wall's echo comes at the same gap after every shot from
one point, so it was learned as a habit, and an onset that followed some other pulse by that gap was thrown away.

| For reports with no direction | Shots found | A quick retrigger with no direction |
|---|---|---|
| Learned gaps, and any gap under 50 ms | 207 | Handled |
| No retriggers at all | 214 | Doubles shots |
| Learned gaps only | 205 | Doubles the first shots |
| **Gaps under 50 ms only** | 214 | Handled |

That left a slow retrigger doubling shots where detectors give no directions. Such arrays now [learn from new bearings only](../retriggers.md), and 214 are still found. The check is `python bench/real_data.py pittsburgh FOLDER`; no test has the real data.
