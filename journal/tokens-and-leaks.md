# What a token can learn, forge and fill

## The problems

A review of 0.3.0 as a user found three. A viewer placed all 36 arrays of a site to 2.8 m from the names in 446 lines. One
device token could speak for any array, and nothing could be taken back. And one token filled the 200,000 names in a minute.

Running that flood again showed a fourth: **25,000 names with one report each stopped a cold start for good.** The founder
waits until the median array has sent 42 reports, and the median array was junk.

`grove`, seed 1001, live on one node. The flood offers 200,000 names with one report each. Memory is resident, in MB.

| | Names taken | Core | Calibrator | Node | Calibrator's CPU |
|---|---|---|---|---|---|
| 0.3.0, before a flood at 110 s | | 235 | 290 | 241 | 3% |
| After it | 199,940 | 1,460 | 620, at most 1,240 | 637 | 30% |
| Now, before | | 258 | 310 | 229 | 4% |
| After it | 25,000 | 278 | 319 | 295 | 2% |

With the flood at 1 s, 0.3.0 had no map after 200 s, given only 25,000 names. Now it has one by 77 s, against 83 s in the run with no flood until then, and a core of 297 MB. The 9 s stall of
the review did not show: the feed's longest gap was 2.5 s in both, which is a gap between sounds.

## Names for admins only

| Option | Why not |
|---|---|
| Store two forms of each line | Lines that are already stored would still need cutting. |
| Decode and encode for each viewer | It costs a decode for each client, and could change a published line's bytes. |
| **Cut the field out of the stored bytes, once for each line** | Chosen. The ledger already cut there to skip decoding it. |

`Line.location` never has `reports`, so whatever is built from it is safe. We also looked for arrays in errors, metrics,
alerts, exports, regions' boxes (on a 500 m grid) and frames' origins (the arrays' mean, or ties rounded to a kilometre), and found
none. `heard_by` and the ellipse still show where arrays are dense. That was not measured.

## The quota is applied before the log

The first plan was to refuse names in the ledger, which is exact. But during an upgrade a 0.3.0 node would take the
names that the others refuse, and from then on number every report differently, with no error. It would also need each
node to unpack every epoch inside the ledger, to know what is placed. So each node's intake decides, and the ledger only
records. The price is that nodes cannot see each other's records in flight, at most 9,000 names each.

The sender rides in fields that follow those which 0.3.0 knows. Its decoder passes over them, which we checked with the
release itself, so the log's format has not changed. They are used only once every node's beats say that it reads them, so
that all nodes hold the same. A sender is a small number in the padding of a `REPORT` row, which stays at 80 bytes.
Intake and ledger together cost 1 to 2 µs more a report: 21.0 to 23.8 against 18.5 to 21.9, in requests of 100 on one node.

## Names that come to nothing

| Option | Why not |
|---|---|
| Give a lapsed name's number to the next | Stored reports and epochs hold numbers, so every reader would need each number's tenants, and a repeat from a name that returns could be stored twice. |
| Number a name only once it has proved itself | Nodes of two releases would number arrays differently. |
| Mend each use of `len(arrays)` in the calibrator | There are over twenty, in pacing and in memory, and the next one would bring the fault back. |
| **Keep every number, and give the calibrator a numbering of its own with no junk in it** | Chosen. |

The calibrator is told of a name at its second delivery, so an honest array loses at most one report toward its
calibration. Junk that delivers twice does reach it, up to the quota, until the token is revoked or a day has passed.
The calibrator then starts again without it. `replay` has no such filter.

That was not enough. When real arrays were numbered after the junk, the core still grew from 270 to 430 MB, since a
locator keeps 5.7 kB for each number. Locators and the backfill now use numbers without gaps too (`model/numbering.py`).

A day is long because lapsing frees the quota, and each name leaves rows behind. With an hour, one token could leave
600,000 a day. The table of repeats was also turned on its side, so that a name with one report touches 24 bytes and not 1,536.

Left as it is: junk counts as `calibrating`, in the region `unplaced`, until it lapses. Its debts to the backfill stay in
the checkpoint, since a real array that has been silent for a day looks the same, and its sounds are still owed.

## Withdrawing

Reports could be matched to events through their clocks, but a forged report may have a clock that has since been
forgotten. The feed is sure: a line that uses a report received after T was published after T. So the leader reads the feed
backwards to T, which also puts the newest right first. Locators that already hold such reports may propose them again, so
the arbiter screens proposals with reports from before the withdrawal.

Live, withdrawn reports are dropped. The first idea was to turn them into heartbeats, as the core does with reports that
crash it, but an array whose heartbeats then stop is taken for unreachable. Only history, whose ids must be dense, masks them.

## A slow reader

0.3.0 timed a whole drain. Timing the event loop's buffer is no better, since the kernel takes more only when a third of
its megabytes have gone. Progress is now what the client's machine has acknowledged. Even that moves in steps. At 4 kB/s over loopback the longest
was 32 s for a bare socket, 115 s once fast reading had grown its buffer, and 132 s for aiohttp. We guessed 120 s, then
180 s, and on a real node that too dropped a reader after 376 s. No fixed time is safe, so the wait is now
what a client has ever taken, divided by 4 kB/s: its buffers cannot hold more.

Four aiohttp clients read at 0, 4, 16 and 128 kB/s. 0.3.0 dropped three of them after 21 s. In three runs of 560 s, one over TLS, at most one
was now dropped, after 357 s or more. So one that has stopped is held far longer than before, at a bounded cost.

## The blank line after a keep-alive

httpx-sse takes it for an empty event. But 0.3.0's own client, and any script that cuts the stream at blank lines, would
without it lose the first location after each keep-alive, in silence. No bytes suit both, so the `Accept` header decides.
A named keep-alive event would have broken clients that take every event but `region` for a location.

## Restores

When the history is lost, nothing knows which tokens were revoked after the backup. Suspending them all would cut off
every gateway at the worst moment, and radio servers never resend. So the restore lists them, and can revoke some first.
Settings are added only to a folder other than the one that they came from, told by its certificate authority: in that
one, a tool that is missing was removed on purpose.
