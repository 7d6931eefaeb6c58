# Time as an interval

## The problem

A slower link, a queue and a clock that steps back give the same receipts, so one published time must sometimes be wrong. The test of troubles in any order judged only
the end state. Judging every line of release 0.5.0 in 120 of its worlds (seeds 6000 to 6119) showed 231 of 417,174 lines over a second out, with nothing to say so.

## The choice: bounds from the arrays' own deliveries, in the core

| Way | Why not, or what it gave |
|---|---|
| The calibrator publishes an error for each clock row. | Not built. The lines that are wrong are those of the seconds before it notices a step, so its own doubt comes too late. Confirming a clock after each outage would also cost an epoch. |
| Look the witnesses up in history for each late line. | Not built. A quiet array's last delivery may be far back, and the leader's thread would wait for the disk. |
| **Every core follows each array's lead, and bounds a report by that alone.** | It needs no calibration, so it holds for the map from ties too. It costs 10 µs a line, 35 ns a report, and 544 bytes an array. |

The reports of one sound share their clocks' error, so the second closest bounds among them hold for all. The closest alone could be a stray's.

A backlog is located before its arrays deliver live again, so its first lines are as wide as the outage. `site/dating/narrowing.py` publishes each once more when that has happened.

## What failed

- **A doubt for the whole site, recorded where the calibrator follows a lag.** It passed the scripted tests. Then worlds got a sixth trouble, links that turn slower by 0.5 to 30 s
  (`python -m bench.any_order --slow-links`, here with that trouble twice as likely). Eleven of the first 36 had lines outside their bounds, six of them over a thousand. The calibrator also follows a slow link
  through stand-ins, drift and reboots. The doubt is now kept for each array in the core, and the calibrator only says when it has proof.
- **Letting any two prompt reports refute a lag.** An array that was silent or rebooting when the link slowed has no lag on record. Two of those cleared their neighbours, and so the whole site.
  A witness must now have been watched through the fall. Among others the median counts.
- **Taking `proven` from the step finder.** That includes arrays which merely follow a step that was itself a guess. World 6230 had 1,601 lines outside their bounds, and has 2. Only times that went back count.
- **Ignoring boot counters altogether.** A clock that is set at each boot has its old lead again by chance, about one time in six, which vouched for a backlog 5.7 s out (world 432).
- **A fixed allowance of 0.4 s for the radio's least delay.** On the second generator's slow radio, times are 0.8 s late, and 59% of the bounds missed. With the usual delay added, none does. The median width on a fast radio went from 0.8 to 1.0 s.
- **The second closest bounds, always.** When vague clocks let several shots mix, the few reports that fit the wrong time decided. If most reports refute the reading, the median now does.

## Witnesses

| Witness | Choice |
|---|---|
| A stated age | It is taken off the receipt before the calibrator sees it, as far as receipts stay in order. That is one filter, where a second column would have touched every use of a receipt. An age behind a live report gains little. |
| The radio server's stamp | Only the wait beyond the sender's quickest uplink is used. Trusting the stamp would shift the whole site by that server's error. ChirpStack's `time` may be a gateway's, so `nsTime` is read. |
| Uptime | A gain alone is not followed, since a suspended machine gains too. It must match what receipts show. It is not written to the log, so a gain across a restart passes for a link's lag. |

With these the hour's wait is gone. A lag that regular heartbeats put down to the link is not followed at all, and one that uptime explains is followed within about two minutes.

## Solving a troubled stretch again

A fresh batch in place of the feed had been tried, and lost shots. Three narrow repairs were made instead, each of which the bounds made possible or showed the need for.

| Repair | Worlds that it put right |
|---|---|
| Two events whose bounds overlap, about a recorded step, may be copies although they are seconds apart. The closer one is kept. | 12, 5030, 5037; and 305 has no shot twice |
| Two live events that share no array, with nothing else about, are owed a sweep. | 51 |
| The live reports of a run that ended before sounds timed it are pinned to their receipts, so that the next clock does not reach back over them. | 129 |

The first needed a sharper test of whether an array heard both: across a step of 4 s, a busy array has heard some other sound from that way in between.
The third at first made and removed its pins in every round, because the check of lone sounds took the same reports for late ones.

Choosing each report's clock by how the sounds fit was not built. Worlds 5, 131, 165, 305 and 432 still end with one to five shots misdated, all within their bounds.

## What is left

[The manual](earlier-figures.md#bounds-on-time) has the figures on fresh seeds. An earlier hundred, 7000 to 7099, had six lines outside their bounds. Five were shots that vague clocks had let pass for a run,
so a run's bounds now reach back to its first sound. With slow links, 7 worlds of 40 still have such lines. In the four whose stories were read, the link slowed in a silence of days, or soon after a reboot.
An age can take a receipt back only as far as the one before it, which is the likely reason that two worlds miss with ages too. Both were [traced and mended later](unseen-lags.md), and that guess was wrong.

## Invented lines

Release 0.5.0 invented 20 events on the way in those 120 worlds. Sixteen first lines of 116,000 were one report from each of three shots of the same second, mostly with good clocks.
Thirteen of those had a semi-major of over 60 m, as have 1.1% of the true triples, so a wait for wide triples would remove most but not all. Only waiting for a fourth report would remove all,
and that delays every event. Most of the rest come in the first seconds of peak traffic after weeks of silence, while clocks are unsure by seconds. Neither was changed.
