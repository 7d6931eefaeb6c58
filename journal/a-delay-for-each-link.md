# A delay for each link

Receipts show only a clock's offset less its link's delay, so a slower link passed for late clocks, and its arrays located
their own copy of each sound. Four cases were left open. Each now gives the link its own delay, as far as sounds or other
arrays can show it, and each line says what cannot be shown.

## Halves of a map from sounds

Two frames were joined across a lag only if the faster was the larger, and led by under 20 s. An earlier attempt to shift a
slower host had failed, since the next check of site time took the median array's receipts and shifted it back. The join now
tells `Links` the lag that it has proved, and that check already leaves out links that are known to be slow.

These are groves of 45 arrays for 800 s, with one side slower from the start. Each row is one seed, before and after.

| Slower | Sounds left doubled | Lines outside their bounds on time | Recall |
|---|---|---|---|
| 60% of the arrays, by 15 s | 44%, 0.1% | 68%, 11% | 100%, 100% |
| 40%, by 50 s | 38%, 0.1% | 43%, 0.1% | 100%, 99.9% |
| 85%, by 15 s | 26%, 0% | 86%, 100% | 100%, 97% |

Misses stay at 0.1 to 0.6%. Two worlds that were joined before score exactly as they did.

- With a lag of 50 s, the join alone lost eight arrays of 20 in three minutes, because the tracker took their reports for a
  backlog. It now waits for any link that is known to be that slow, and none is lost.
- In the last row the fast frame is not joined. A quarter of the links must be fast before site time follows them, since
  fewer may be clocks that have stepped. That frame is withheld, like any that locates a larger one's sounds.

## Several links on a map from ties

The search for a link asked for two clusters in a sound's onsets, so a third link hid both. It now takes any number, and
asks of each that a sound from another spot bears it out. That sound must fall into clusters itself: without that rule, a busy
test site took the scattered onsets of a volley for a link. In 14 of 15 plain worlds with two to four links, four clocks in five
were within 0.25 s after twelve shots. On three seeds of `bench.quiet_conditions` with links of 0, 1.2 and 2.4 s, the events
beyond those of a well site fell from 13 to none. Misses rose from 4 of 207 to 11 of 213, nearly all in one world. Probably a
cluster's delay, which is taken from one sound, errs alike for all its arrays.

## Slight changes

Commit eb575016 found a change of under 0.3 s in many clocks together, and was undone because a link that came and went
added up to 7.5 s. The plan was to snap each change to an earlier delay, and to bound their sum. That alone was worse than
no search at all: in three plain worlds with a link 0.25 s slower for half of every three hours, 7 of 72 shots missed,
against none.

The cause was that a new run kept only pooled receipts, which the search cannot use. So it could not show a change back for
hours, and measured the next one against a line that had bent. It now keeps them as they came. Snapping and the bound stay,
for changes that an uneven radio hides.

These are three seeds of `bench.quiet_conditions`, with 62 shots in all, in which half of the arrays change after two days.

| The link | Ellipses that miss: before | now | Median semi-major: before | now |
|---|---|---|---|---|
| Turns 0.2 s slower | 34 of 133 | 0 of 189 | 17.1 m | 12.8 m |
| Is 0.25 s slower for half of every three hours | 2 of 181 | 0 of 148 | 14.4 m | 16.1 m |
| Is 0.2 s slower for half of every day | 6 of 141 | 9 of 159 | 15.7 m | 15.0 m |
| Stays as it was | 0 of 192 | 0 of 192 | 12.6 m | 12.6 m |

Every shot is located in all of them. The nine misses are the lines of one volley, four hours after a change back.

## What cannot be known

A link that turns slower by a minute at a reboot, or as slowly as a crystal drifts, gives exactly the reports of a well site.
So do two steps that cancel in one backlog. `tests/site/test_time_bounds.py` builds all three.

| Option | Result |
|---|---|
| Bounds that hold in every such history | Not built. Every backlog's would span its outage, and any site's would grow by seconds a day. |
| Allow for 60 s at a reboot, and not 45 | Not built. It only moves the limit, and every alert after a power cut would doubt its time in words. |
| **Say `steady_link_assumed` unless ages are stated** | It adds 27 bytes to such a line's JSON. With ages, the bounds hold in all three. |

Until a step or a link is found, its copies are published, and now say `may_repeat`. Only an incident's sharpest event had
been compared, within 2 s, which missed most copies in a volley. Comparing any recent event marked too many, since one half of
a shot shares no array with the other half of the next. So events are grouped by sound, and a copy must share none with its
whole group. On a well grove, 17 of 1,640 events are ever marked, against 15.

## The service's own clock

A fast clock that was put right was followed at 0.1%, which takes eight hours for 30 s. These are replays of one grove.

| Option | Result |
|---|---|
| Run 0.1% slow | Sounds stay 30 s late. |
| Step back | Not built. `received` and `published` may never fall. |
| **Stand still until it is right** | The calibrator takes that for one step, and every later time is right. Sounds of the first 40 s come 30 to 52 s late, 0.5% stand twice for a while, and recall is 99.9%. |

A longer wait than a minute is worse than a wrong time that says so. A greater lead is therefore still made up slowly, and
`time_earliest` allows for it.
