# Where a province's time goes

## The question

A province of 65,000 arrays must be held by six nodes of four cores, through the loss of one. It needs 32 cores that do nothing else.
Before anything is made faster: which stage has the time, are its cores busy or waiting, and which ground is last?

## Method

Each run is this command on one virtual machine with 32 AMD EPYC cores. The nodes start from the true calibration, and the leader's processes are
frozen for good after 65 s. The command prints every figure below. Seed 7101 sends 59,000 reports a second, a fifth more than the rated peak.

```sh
python -m bench.park local run --scenario province --nodes 6 --cores 4 --duration 120 --lose-at 65 --seed 7101 --via gateways --cache run.cache --players 4 --clients 500 --lead 45
```

The use of each node's cores is from `/proc/stat`, and the wait for a core from each thread's `schedstat`. The job is a stream, so its phases are the start and
the loss. A district of 2,000 arrays has finished a phase once nine in ten of its sounds come within 2 s, and keep doing so.

## The limit

| Work | Floor, µs a report | How it is counted |
|---|---|---|
| Locating | 27 | The fits that a sound needs take 20 to 25 µs a report, and margins add 11%. Lines and chores add 2. |
| Standbys | 20 | Each admits the same reports, and fits nothing. |
| Nodes | 9 | A request of four reports takes 8 µs to send and receive. A report takes 1 µs to parse, and 0.9 µs on each of six nodes. |
| etcd | 10 | As measured. |
| Calibration | 7 | 5 µs for each report read, with margins of 40%. |
| Backfill | 4 | One look at the reports that are left over. |
| **All** | **77** | That is 4.5 of the 24 cores at this load. |

The floors of sending and parsing are measured, and the others are estimates. The least wait is two commits of about 5 ms for the typical sound. For the
slowest 1% it is about 260 ms, because three reports are not always enough evidence, and the locator waits for a fourth.

## Before any speed work

This is commit 14d03490. Its players and clients could still run on the nodes' cores, and took about a tenth of them.

| | The limit | Measured |
|---|---|---|
| Sounds within 2 s of their third report, by half minute | 99.9% | 37%, 20%, 17% and 28% |
| Third report to feed: typical; slowest 1% | 10 ms; 260 ms | 14 s; never, since 42% were not located |
| CPU a report | 77 µs | 336 µs, with much of the work left undone |
| On time after the start, by district: half; 90%; the last | 0 s | never |
| On time after the loss: half; 90%; the last | under 1 s | never |
| Longest stall at the loss: half; 90%; the last | 0.3 s | 6.5 s; 13 s; 18 s |
| The nodes' cores before the loss: computing; in the kernel, mostly sending; on disk; stolen; idle | | 81%; 12%; 0%; 6%; 1% |
| Cores used by holders and standbys; districts; nodes; backfill; etcd | 2.8; 0.4; 0.5; 0.2; 0.6 | 8.1; 5.9; 4.1; 2.1; 0.6 |
| Cores' worth of waiting for a core, on each node: holders and standbys; the node | 0 | 0.5 to 1.5; 0.6 |
| Mean ms in each stage: batching; acknowledging; locating; committing lines; delivery | 0; 5; 1; 5; 1 | 35; 104; 155; 80; 158 |

**The machines were busy, so each needs less to do.** No node stood out, and no disk was waited for. The last districts were not the busiest ones. They
were those whose part needed more than one core. The site met its peak with five parts, where it needed ten, and each later split silenced cores for 2 to 10 s.

**Priorities did not protect live sounds.** Districts run under the idle policy, and still got 1.3 cores of each node while holders waited for as long.
The first guess was that the players stole those cores. With them kept away (a3d7d02a), holders still waited 0.5 to 1.4 cores' worth. The likely cause is that Linux
moves waiting work at once only to a core that is truly idle.

One further run is void, because the host took 41 to 51% of every core. The nodes then refused 31% of the reports, with the answer that asks for them again.

## A question for separate machines

At 099057c2 the typical wait was still 520 ms, with a sixth of the nodes' cores idle. But the players used 80% of a core each, on eight cores that they
shared with the clients, and all 32 cores are threads of 16. Is the wait the service's, or that machine's? Six machines of four cores, with the players and
2,000 clients on three others, can tell.
