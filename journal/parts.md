# Spreading the locating

**Problem.** One thread located and arbitrated for the whole site. At 20,000 arrays it carried 27,000 reports a
second, under twice the park's load, and its ring of reports held no more than 29,000 a second however fast the
machine. Its time was about 22 µs a report in the compiled locator and 12 µs in Python: the arbiter, the pen and
the encoding. Present figures are in `docs/sizing.md`. Those below are seed 1 on a shared machine whose speed
moved by half from minute to minute, so each comparison was made in one process, a second of each in turn.

## Where the parts run

Whatever runs the locators, one arbiter must see every proposal. Its share, 13 to 16 µs a report, bounds every
option at 60,000 to 75,000 reports a second.

| Option | Wall time a report, when behind | CPU | What else it needs |
|---|---|---|---|
| One locator | 47 µs | 47 µs | |
| Three parts on threads, then the arbiter | 30 | 57 | |
| **Three parts on threads, a slice ahead of the arbiter** | **26** | 61 | |
| Processes on the same machine | not built; at best 16 | | Shared reports and calibrations, and a takeover for each |
| Workers on other machines | not built; at best 16 | | A seat and a standby for each part, a link for proposals, and epochs kept in step with the arbiter's |

The kernels already ran without Python's lock, so threads needed no new message, seat or fault. The price is
that **more machines do not add to the locating**: every node runs all the parts, as a hot standby.

**Wrong guess: that workers elsewhere would gain little.** We expected the nodes' event loops to fill at about the
same load as the core. On separate machines eight nodes acknowledged 35,000 reports a second, while the leader's core
fell behind at 26,000, though alone on four cores it carries 41,000. It shares its machine with the node, etcd and
the backfill, and got 1.4 cores. So the site's ceiling is still under twice the park's load, and **three times was
not reached**. The parts have since moved to other machines ([crews.md](crews.md)), and the rules below serve there unchanged.

**Wrong guess: that threads would help at the park's own load.** In steps of 10 ms, 170 reports each, they cost
more than they gave. Waking a thread and passing the lock took about a millisecond a step.

| Steps of 10 ms | Wall | CPU |
|---|---|---|
| One locator | 56 µs | 56 µs |
| Two parts, one thread | 65 | 65 |
| Two parts, two threads | 53 | 76 |
| Three parts, three threads | 49 | 83 |

So a step of under 256 reports stays on one thread. A core that falls behind takes longer steps, and the threads
come in by themselves. Below 10,000 reports a second there is one locator and nothing new.

## Who speaks for a sound on a border

The plan was for both sides to propose it, and the arbiter to merge the twins. That doubles its revisions, and one
side's withdrawal retracts what the other still follows. A rule by position needs state, since a fix can cross the
line, and breaks when a frame is tied. The rule kept has no state: a proposal belongs to the home of its first
report. The arbiter's knowing an event by its reports covers the rare change of speaker.

The park, 60 s, in eight parts:

| Margin, in half ranges | Reports read | Recall | Ghosts | Twins | Lines | Contests that needed a refit |
|---|---|---|---|---|---|---|
| One locator | 1 | 99.847% | 0.106% | 0.601% | 163,193 | 0 |
| 3 | 1.63 | 99.847% | 0.109% | 0.616% | 163,236 | 10 |
| **2** | 1.40 | 99.847% | 0.109% | 0.616% | 163,243 | 10 |
| 1.5 | 1.29 | 99.847% | 0.108% | 0.616% | 163,247 | 13 |
| 1 | 1.18 | 99.844% | 0.109% | 0.616% | 163,219 | 25 |

We expected to need 3, the locator's whole reach. Even 1 nearly does, because the first array to report is close to
the sound. 2 leaves room for a site whose sounds carry unevenly.

## Moving a border

Handing tracks from one locator to another was not tried. A part reads its future arrays for 10 s before they are
its own, and its former ones for 10 s after, so nothing is handed over. A change of load is followed in 10 to 20 s.
A new part has not learned the radio's delays or each array's strays. In the test of 1,000 arrays that gave 5 more
short-lived events in 1,675, and between -2 and 2 on four other seeds. **The test was loosened for this.** It had
allowed 0.2% more event ids than one locator makes, and a change in the locator took it to 0.3%. It now allows 0.5%,
and bounds the sounds published twice at 0.1% more. Most of the five came in the first 5 s, when no part had
anything to inherit. Handing a new part what its neighbour has learned was not tried.

Load is counted in reports, so that a replay does not depend on the machine. With nine tenths of the sounds in a
twentieth of the park there were *fewer* reports, as the arrays were deaf much of the time, but each cost three to
five times as much. So a busy array's reports now weigh more. **It is not enough.** The crowd is 10 km across, so four
parts with their margins double its cost (97 to 197 µs a report), and for the first 20 s one part has all of it. On four
cores the wait reached 19 s, against 25 s with one locator. [crews.md](crews.md#the-crowd) has it on several machines.

## Pauses

| Pause, at 20,000 arrays | Was | Cause | Cure | Now |
|---|---|---|---|---|
| First step as leader | 660 ms | Reading 30 s of events back, and checking 9,000 tracks against them | A standby follows the feed from its archive; tracks are checked 1,000 a step | about 100 ms |
| An ordinary epoch | about 90 ms | Laying it out | Another thread does that | about 25 ms |
| An epoch that moves every array | 190 ms | Copying and re-reading 300,000 reports | Rows are copied as bytes, and the parts share the reading | about 110 ms; 0.3 to 0.45 s on a busy node |
| Every three minutes, live | 1 s | Most likely a full garbage collection: it took 0.13 s for 22,000 cached events, and a leader holds up to 100,000 | None while leading. Four minutes of a leader's work left no cycle to collect | The longest gap in 12 minutes was 0.68 s, against 1.12 s |
| The first refit on a new machine | 2.5 s | The warm-up stopped short of one kernel | It is reached, and a test checks | |

## What only a live run showed

**Three leaders in a row lost the seat.** On separate machines the leader was lost 4 s after an epoch that had
restated the frame's middle. Frames were compared whole, so every inherited track seemed to lie in a frame that was
gone, and was fitted again. The core was silent for over 2 s, the next leader inherited the same tracks, and so on
until they were 10 s old. That run located 98.8% within 2 s. We first blamed compiling, since a node's second term
was fine; no file in the cache was new. Frames are now compared by name, and a step stops after one refit.

**A takeover restarted the backfill** of the cold start from its beginning, and cost it two minutes. The checkpoint
now says how far a sweep has got.

**An overloaded site multiplied its own load.** Starved of CPU, every node's loop went to 95% and stayed. There were
three amplifiers, found by reading:

1. A client asked one more node every 0.1 s, so once all were slow, all were asked everything. Its patience is now
   at least twice what the answering node has lately taken, which a single paused node does not raise.
2. After 0.1 s each node gave up on the relay and appended its own entries, which every node must then apply.
3. A resuming client tried each missed line against its filter. A few hundred on one node could not gain on the
   feed. They now share one table of each run of lines.

Five nodes on one busy machine, the park's true calibration, 60 s, one node stopped halfway, seed 101:

| | Within 2 s | Area clients' lines never delivered | Worst wait of an area client |
|---|---|---|---|
| Before | 41% | 3,634 of 71,777 | 45 s |
| After | 99.9% | 0 of 73,096 | 2.3 s |

That is one run each, with other work taking more of the machine in the first (30 cores busy against 26), and
the locator was made faster in between. The three cures were not measured apart.
