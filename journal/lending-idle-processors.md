# Lending idle processors, and a pause that is one

## The problem

Beside busy cores, all of a machine's districts and backfills were [kept to one processor](order-of-priority.md#priorities-are-not-enough). Live work wakes on that processor too, so they got only what it left.
After a province lost a node, its districts and backfills ran for 0.5 to 0.7 of a core on each machine and waited for up to 3.4, while 31 to 47% of the machine stood idle.

The opposite fault showed on twelve virtual machines with 130,000 arrays. Their cores waited as long as they ran, which should have paused the background. It still took 0.5 to 0.8 of a core.
A paused process runs for a tenth of the time, to follow its clocks. But a node has about six such processes, and each took its tenth at another moment.

An outage of 35 s leaves a machine about 290,000 reports, which cost 60 to 75 µs each. So five minutes need only a tenth of a core more than the usual work.

## The options

| Option | Why, or why not |
|---|---|
| All processors, under the idle policy | [It was measured](slow-machines.md#scheduling-what-did-not-help), and made acknowledgements five times as slow. A processor that never idles never takes over another's waiting work. |
| One more processor after a calm spell | That was the first design. It tried whether or not anything was waiting, and each try made some sounds late. |
| A second processor whenever the cores' own time leaves room | It cannot see the node, etcd, the kernel or the host, which take as much as the cores. Not built. |
| Lend while the backfill has a debt | Districts fall behind too, and a debt may only be waiting for a clock. Not built. |
| **Lend while the background's own processors are never idle, and others are** | One reading of `/proc/stat` shows both the need and the room. Stolen time is not idle, so it is never lent. |

A loan begins after 8 s of need, if half a processor's worth would stay idle where only live work runs, and the node's timers are under 12 ms late. It ends at a quarter, at 18 ms, or once the need has gone.
Cores that wait beside a whole idle processor are waiting for their host, so the background is then no longer kept paused.

Paused processes now all run in the same 15% of each half second. After 30 s that becomes a half, since a machine that stays full must still follow its clocks. So it is while first maps are being made.
A process leaves the idle policy only if it gets under 0.025 of a core, which is what a settled district now needs. At 0.05, six that shared what live work left of one processor all counted as starved.
A node with districts also looks every half second while it is quiet. It used to look every 5 s, and a site's first sounds found every district free to use every processor.

## What is not known

The thresholds come from the waits and idle times of those two runs. The machine on which they were written had other work on every processor, so the loan's own gain and its cost to live work were not timed there.
On it, 9,000 arrays on three nodes and four shared cores lost their power for 20 s. 99.7% of the outage's sounds were located, and 99% within 106 s. A province has not been tried.
