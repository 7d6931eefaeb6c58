# What a report costs, against the roofline

The thin log was built in steps, and each has its own file: [packed reports](packed-reports.md), [requests](cheap-requests.md), [packed lines](packed-lines.md), [segments](segments.md),
[the idle site and etcd](an-idle-site.md), [standbys](standbys.md), [stragglers](stragglers.md), [the locator](locator-speed.md) and [the calibrator](a-settled-calibrator.md).
Those were measured on a busy machine. This is their sum, timed in turn with 0.5.0 on an idle one. [Results](figures-of-components.md#cost-of-a-report-in-050-and-060) has the method and every run.

| µs a report at 9,000 arrays, three nodes | 0.5.0 | e3fb5ad | Roofline (estimated) | What is left |
|---|---|---|---|---|
| Node processes | 374 | 138 | 25 | Gateways send only a few reports in a request, so much of this is by the request. |
| Cores | 204 | 105 | 48, or 90 with a standby | A standby locates everything again, and a line costs the leader about 90 µs of Python. |
| Backfill | 21 | 11 | 5 | It still reads each window once. |
| etcd | 86 | 32 | 10 | It is by the entry. |
| Calibrator and its workers | 83 | 63 | 44 | The run is its first minute after a restart. Its own savings came after this commit. |
| All | 768 | 349 | 130 to 175 | A third would be 256. |

Fernmoor fell only from 2.41 cores to 1.80, of which the node processes are 1.04 and etcd 0.46. At 655 reports a second nearly every report is a request of its own,
and entries are made as fast as the wait allows. Spacing them further would buy CPU with waiting time, and the waits may not grow. The gRPC client and the relay were hardly made cheaper, and are next.

The median wait at 9,000 arrays rose from 83 to 102 ms. A busy site's entries are now up to 25 ms apart, which is the likely cause; that was not measured alone.

## What went wrong in measuring

- Two sites that started together on one machine took the same ports, since `up` lets go of them while the true calibration is stored. Half of the first comparison was lost to that. The ports now stay claimed.
- The world matters. On seed 8101, which is more crowded, 0.5.0 took 820 µs, and the slowest 1% waited 470 to 730 ms.
- The locator alone gave 24.9, 30.6 and 35.9 thousand reports a second in three like runs beside the two sites, while 0.5.0's three agreed to 4%. The spread is not explained.
