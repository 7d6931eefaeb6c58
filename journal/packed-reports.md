# Packed reports, applied by compiled code

At 9,000 arrays the three node processes cost 315 µs a report together, where locating it once needs 20 to 50. An independent
review (by a model) priced the parts: 0.62 ms a request, 1.15 ms a record, and about 5 µs a report on every node. At the reserve's
195,000 reports a second the last alone is a core of each node, and 65 bytes a report are more than etcd carries with the lines.

All times here are CPU time on a 32-core virtual machine whose load was 35 to 65, so they are high and vary by a fifth.

## What changed, and what each step gained

One process, 260,000 arrays, records of 500 reports:

| | Before | After |
|---|---|---|
| Bytes a report in the log, with true clocks and one sender | 65 | 24 |
| The same with clocks up to 10 s out, 3,250 senders and large counters | 65 or more | 29 |
| Applying a report, on every node | 3.3 µs | 0.55 µs |
| Drafting a report, on one node | 1.9 µs | 1.8 µs |
| Longest step while the roster grows | 32 ms | 13 ms |
| Longest `take_changes` | 26 ms | 8 ms |

With the new intake, and HTTP unchanged, a node that takes 3,000 reports a second went from 230-272 µs a report to 163-201.
[Cheap requests](cheap-requests.md) took it on to 120-146. Three nodes at 9,000 arrays then cost 208 µs, in a run that a profiler
disturbed. With packed lines, and entries 25 ms apart, they cost 106, in a run whose cores were starved. About half of that is reports', by a rough profile.

| Decision | Why, and what else was weighed |
|---|---|
| Rows of varying length | Fixed rows need a second form for large counters and wrong clocks. Seven bits a byte keeps every identity exact with one form. Measurements keep the 24 bits that they had, so no answer changes. |
| Numbers for known names | A deposed member's log can end with a record that was drafted on entries which it never had, and `recover` applies such ends. So a record carries the roster's size and a checksum of its last names. |
| A hash table over the recent reports | Any repeat used to scan all reports since `checked_id`. A chain for each array is quadratic in one array's backlog. |
| A record is void 10 to 20 s, or 32 to 64 MB of reports, after its check | By count alone, a record could be weeks old on a quiet site, and reach behind retention. By time alone, the reserve would keep 340 MB. The two moments are in the state, so a node that has restarted gives the same verdict. |
| Quotas from a count that is at most 0.26 s old | An exact running count must follow lapses by time, placements and revocations. The old count, plus what has entered since, can only understate the room. |
| Marks gathered over several writes | The table is unchanged. Noting a report twice does no harm, so they stand for the moment when the gathering began. |
| The flood gate judges by the record | A small request that passes the burst now stores what fits, as a large one always did. |

## The reserve, on a node that holds no ground

`python -m bench.thin_log` gives one real service 195,000 reports and 21,000 lines a second through etcd, with 3,250 senders, and 3% of copies.

| | Roofline, cores | Measured, cores |
|---|---|---|
| Following 8 MB a second over TLS | 0.09 | |
| Applying reports: about four misses of the cache each, 0.25 µs | 0.05 | |
| Judging lines, 0.7 µs each | 0.015 | |
| The event loop, which is those three | 0.16 | 0.26 |
| The archive, 0.41 µs a report, and the other threads | 0.10 | 0.26 |
| **All** | **0.26** | **0.52** |
| Parsing and drafting a tenth of the reports, 4 µs each | 0.08 | 0.20 |
| All, with that tenth | 0.34 | 0.72, twice |

The roofline's prices are those of the review's prototype. Without its own share, the loop was at most 34 ms late, and its longest work
between two ticks was 17 ms. With it, the loop was 83 and 164 ms late in two runs. At a load of 77 the run fell behind, and reached only
159,000 a second. Every report and line was archived in each run that finished. Two runs under a profiler did not: the node's process ended early,
probably on a full queue, which the benchmark did not then catch. The process has 1.2 to 1.3 GB, of which the last 64 reports of each array are 470 MB.

## Wrong guesses

- **That the apply would be the limit.** The first run's largest cost was the archive's table of copies, a third of all samples. It had a block for each
  owner and chunk, so with a token for each gateway nearly every copy took a block. All but the first 16 owners now share blocks. The price is that
  withdrawing such a token reads everybody's copies of that time. At the reserve that may be half a minute for each hour at peak, also at each start; it was not measured.
- **That releasing Python's lock is free.** A kernel of a few microseconds gave it to the archive's thread, and waited to get it back. Those kernels now keep it. That was seen in a profile, and not timed alone.
- **That the translation of old records was right** once the stored sites of five releases opened. Random old records, applied by release 0.5.0 and by the new code,
  showed that it judged tokens on the unguarded records of the first releases. That comparison is now a test.
- **That warm timings add up.** After each sleep the caches are cold, and the same Python takes several times as long. A lone node pays about 2 ms for an entry, however little it holds.
  So a small site's cost follows its entries: at 800 arrays the three node processes went only from 1.00 core to 0.83.

## What is left

- A report that is out of order by more than its array's last 64 is looked up in the archive. For an array that sends 25 a second that is under 3 s, and on a large site each look-up reads large blocks.
- A node's start loads twelve small kernels, which adds about 0.1 s and 6 MB. `soundfix compile` makes them, in about 5 s.
- The census still works out who is absent once a second, in proportion to the arrays that have no place.
