# Locating on other machines

**Problem.** Every node located the whole site, so more machines added nothing: eight held 17,000 reports a second and
not 26,000 ([parts.md](parts.md)). The leader's machine was the limit. Present figures are in `docs/sizing.md`. Those
below are single runs of 60 s on eight 4-core machines, with seed 1, the true calibration and 2,000 clients.

## How proposals reach the leader

| Option | For | Against |
|---|---|---|
| The leader sends each part its reports, and waits | No plan to share | A new leader has no warm locator: 10 s of reports must be read again |
| Proposals as records in the log | Ordered after their reports; nothing to resend at a takeover | Another commit in every wait, 30 to 50 ms at the park's load; a record that release 0.2.0 cannot read |
| **A direct link that may lose letters** | One hop; no change of format | Needs a way to start again |

Only the last was built. One way to start again serves a lost letter, a lost speaker, a moved part and a new leader: the
leader gives a new turn, which opens with the core's recent tracks. That is what a standby already did at a takeover.

The leader alone decides whose a sound is. Speakers send their margins' proposals too, about a third more. Had each
filtered its own, two nodes that took up a layout a moment apart could both have left a sound to the other.

## A standby, or two speakers

`python -m bench.alternatives.two_speakers 201 202`: five cores in virtual time, 4,000 arrays in four parts, and one speaker lost.

| | Wait for sounds in the half second after the loss, p90 | Twins | Lines | The leader's CPU |
|---|---|---|---|---|
| **One speaks, one stands by** | 327, 314 ms | 0.71%, 0.28% | 21,003; 20,182 | 2.0 to 2.7 s |
| Both speak, and the arbiter drops the slower | 35, 36 ms | 0.70%, 0.29% | 21,016; 20,216 | 3.0 to 3.8 s |

Two speakers hide the loss altogether, and we had wrongly expected them to double events. But the leader's core and its
node's loop are what now limit the site, and they would take every proposal twice, all the time, to save 0.3 s once. Standbys
would also have to step every 10 ms and not every 50. On real machines the loss of a node that was not leading left no
gap over 0.11 s in the feed as a whole. The standby stays.

The price of crews of two: losing both at once is a minority of five replicas, and leaves their part to the backfill for
about 6 s. Before, it cost nothing.

## What overload showed

The first version held the park at once, and fell apart at 35,000 reports a second in three ways.

| Seen | Cause | Cure |
|---|---|---|
| Every node ended up with all seven parts, 10 s behind | A core silent for 2 s was replaced. Overloaded cores are silent, so too few were left, and the site fell back to locating everything everywhere | A node is replaced when it stops beating; a silent core only after 20 s |
| Three leaders' cores in a row were ended, with 64 MB unread | The leader timed speakers on its own clock. Once it was behind, all seemed late, and each change brought another opening | Only what the answers say is compared; a turn lasts a second; an opening has 6 s of tracks, not 10 |
| Lines waited 5 s for the log | One record of 256 kB was on its way at a time | Three are |

With those, 35,000 was held: 99.2% within 2 s.

## The leader's own work

| | Was | Now |
|---|---|---|
| A refit after a contest, at 20,000 arrays | 14.5 ms, spent laying out the whole site | 0.9 ms on the sound's own arrays; 299 of 300 came out the same, and one moved by 1 cm |
| Names of reports | A tuple for every report, on every node | A ring of columns; tuples only for a line |
| A line in the arbiter's cache, and in a standby's | With the names of its reports | Without |

## The crowd

With nine tenths of the sounds in a twentieth of the park, a report costs three times as much, and eight parts are each 3 km
across, so that margins are most of the work. One machine, seed 1, eight parts:

| Margin, in half ranges | Even park of 10,000 arrays: reports read | Error on a border | Crowd of 8,000: reports read | Recall | Twins |
|---|---|---|---|---|---|
| One locator | 1 | 1.42 m | 1 | 95.96% | 2.48% |
| 2 | 1.60 | 1.42 m | 3.34 | 95.94% | 2.57% |
| 1.25 | 1.35 | 1.41 m | 2.38 | 95.82% | 2.49% |
| 1 | 1.28 | 1.40 m | 2.10 | 95.84% | 2.59% |

1.25 looks free. But in the test that silences most of a site it changed the verdict on 6 sounds of three reports in 1,647,
against a limit of 3. So it is used only in a crowd, where it saves most. On eight machines, with a margin of 2, cores fell
17 s behind and were still losing ground. With 1.25 they fall about 5 s behind, and catch up in half a minute.

Until the new layout is in force and the old one dropped, 10 s at best, one part reads the whole crowd. We planned to cut over at
once and leave the gap to the backfill. **It was not built, since a later run no longer showed the lag**: on another eight machines
(3e7f232 with 8115cf4's change, seed 6503), 91.7% of the crowd's sounds were located and 91.1% within 2 s, with a median wait of 57 ms. The machines
and the seed both differed, so the margin may be thin. What the crowd now misses is association, not time.

## A crew that the leader cannot reach

A fault check cut the leader off from both nodes of one crew for 20 s, while a third replica reached all (seed 6614). They still beat
through the log, so they looked overloaded and were kept. 171 of 1,281 sounds came late, by the backfill; none was lost. With one of a
crew out of reach, none was late. Replacing silent cores sooner is what broke the site under overload, above. Telling the two apart
needs a ping on the post's link, which [came later](bugs/r54-crew-cut-off-from-the-leader.md).

## Tried and dropped

- **Numbering a new layout's parts after the old ones that they overlap.** It cut the reports read during a move by 1 to 26%, and
  by 3% for a crowd. It was not worth its code.
- **Planning every second, from rates with a memory of 3 s.** Noise then split a steady site. Three seconds are used only to
  notice a swamped part.
- **Speaking of sounds that a new locator heard only the end of.** They came out again under new ids 10 s later, when its turn
  opened: 16 doubled sounds in 2,451, against 6. A locator now keeps quiet about its first 3 s.
  That rule then hit a park's first map, where nobody has published anything: three quarters of the sounds of 4 s waited for the
  backfill, which was 1.6% of a replay of 420 s (seed 6502). Parts that are made with the first map now speak at once.
