# What the fixes of 0.7.0 cost

Release 0.6.0 (79c7df2d) and commit 15c50620 ran in turn on an idle machine with 32 cores, three times each.

| Measure | 0.6.0 | 15c50620 |
|---|---|---|
| The locator alone, thousand reports a second | 34.8, 34.4, 37.2 | 34.5, 34.7, 32.0 |
| CPU time to replay 110 s of Fernmoor, s | 39.8, 40.3, 39.9 | 43.3, 43.4, 44.8 |
| Intake by POST, µs a report | 132 to 139 | 131 to 137 |
| Intake by webhook, µs a report | 212 to 259 | 226 to 257 |
| Median acknowledgement, ms | 11.2 to 11.9 | 11.4 to 11.7 |
| Three nodes, 130 s of an uneven cold start with a kill: recall | 95.7 to 96.0% | 95.4 to 95.9% |
| The same: ellipses that miss | 0.09 to 0.11% | 0.11 to 0.22% |

Neither lost a report. The replay's 9% was not traced to one fix. The live run is mostly its cold start, so its waits
say nothing. Later fixes for quiet sites were not timed in turn. On a busy machine they made a quiet replay about a
quarter slower.
