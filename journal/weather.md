# Odds that follow the weather

**Problem.** The locator took its rates of false reports and of sounds, and its ranges, from the epoch. In a downpour each
array's rate rises thirty-fold within seconds. A chance triple's odds go with the cube of that rate, so 16 to 68% of the events
published in one were ghosts. The search, which tries partners two at a time, took 50 to 130 µs a report.

Figures come from `python -m bench.odds`, which gives the locator the true geometry and the laws of the calm before the first
spell. "First" and "second" name the generators. Worlds have 150 arrays, so one ghost is 0.3% of a downpour's events, and
differences under 1% in one world are chance. Seeds 1 to 3 were tuned on. Seeds 1001 to 1006 showed the faults under
"Wrong guesses", so they count as tuned on too. Times are from a busy shared machine, and good to about a third.

## Where the rate comes from

| Option | Verdict |
|---|---|
| Shorter lessons in the calibrator | Not built. A round takes 8 s, which is a hundred ghosts at Fernmoor, and each change would be an epoch. |
| Each array's own count | Kept only for a lone noisy array. At 5 a second it needs about a second to be sure, and a chance triple needs no longer. |
| Counts on the search's grid | Not built. The grid changes with each calibration, and its state would be lost. |
| **Each array's counts, pooled over about 40 neighbours when a stray comes** | Chosen. They give 200 strays a second against a usual 8, so the rain shows before its first triple is complete. It needs no sweep of the site, and no stored state. |

## What each step bought

Recall is of sounds that three or more arrays reported, in steady rain with ranges about halved: first seed 1, then second seed 1.

| Step | Recall, % | Also |
|---|---|---|
| Pooled rates, the surge's looks, five carries | 79.6, 85.6 | Ghosts in downpours fell to 0.3-1.0% |
| Cues and noise laws read at the shortened range; partners ranked by odds | 88.8, 89.4 | Misses on the second fell from 6.5 to 4.3% |
| Odds of 0 are enough after a wait | 89.3, 92.8 | About 0.4 points more ghosts in downpours |
| The rate of drops while an array listens; a wait of 0.9 s | 89.3, 90.4 | Ghosts in the second's 1004 fell from 6.3 to 1.3% |
| Each found sound stands for those that rain hid | 92.7, 90.9 | |

Listing the lost sounds with each term of their odds showed the second step. Every true report paid 1 to 2 nats for its level and
reliability, because it sounded farther off than it was. One generator measures levels from the noise and the other does not, so how far
each cue follows the reach is regressed, and not assumed.

Recall and ghosts trade directly, and the curve is steep. With −0.7 in place of 0 after the wait, ghosts in downpours doubled
(1.5 to 2.9% on the second's 1004) and no more sounds were left standing. Nine in ten of the sounds that are lost have three or
four reports. The second's seed 3, which sends no levels, stays at 85% in its downpour.

## The search

| Partners, in a downpour | Recall, second 3 | µs a report |
|---|---|---|
| The 47 nearest, wild directions allowed | 82.5 | 62 |
| The 24 nearest that agree | 84.8 | 43 |
| The 24 likeliest | 87.3 | 92, under more load |
| **The 12 likeliest** | 87.5 | 46, under the same |

More partners were worse, since chance triples then filled the four starts. Nearness was the wrong rank: sounds with log odds of 10
to 19 were lost because their arrays were 500 m apart.

| Budget, units a second an array | Recall in the downpours of first 3, second 1, second 3 | µs a report |
|---|---|---|
| 20,000, which never binds | 97.4, 91.3, 87.5 | 33, 54, 35 |
| **4,000** | 97.4, 91.0, 87.5 | 34, 51, 33 |
| 2,000 | 97.4, 89.2, 87.5 | 26, 41, 31 |
| 1,000 | 95.6, 87.0, 86.8 | 21, 27, 24 |

Shedding costs little, because a sound with n reports has n − 2 chances to be found. A report that starts no search costs 3.5 µs.
A budget in CPU time was not considered, since a standby and a replay must shed what the leader does.

## Birds

Ghosts were the smaller trouble, at 0.4 to 2.5%. On the second generator 29 to 43% of the lines of songs that three arrays heard
missed, because a song's onset is blurred by 30 ms and its label promises 5.

| Option | Result |
|---|---|
| Widen the onsets in the fit, by the chance that the track is a song | Chance triples then fit too, and ghosts rose from 0.36 to 0.56%. With the share of songs learned it ran away: real sounds passed for songs, and recall fell to 94%. |
| Ask more of likely songs | Fewer songs are published, but those that slip through are the ones with narrow ellipses: 11% of their lines missed before, and 21% after. |
| **Widen only the ellipse, for any line whose reports are all near, and lower all odds by 2** | 0.3 to 4% of songs' lines miss in most worlds. First ellipses in a chorus are two to three times as long. |

What is left is the first 20 s of a thin chorus, before any district shows it. Where few songs are published, those can be a tenth of them.
[Weighing each line as a song](songs.md) has since replaced this widening.

## Wrong guesses

- **That dead time cancels.** An array that is deaf half the time reports half the drops and half the real sounds, so we left it out. But the
  gain compares a sound with the rate of drops *while the array listens*, which is twice the counted one. Three reports were 1.5 nats too sure.
  The tuning seeds hid it, because another error ran the other way: the rate of sounds counted only those that were found.
- **That a perch can repeat at any rate.** Automatic fire from one spot then explained itself away: 25 of 4,410 shots were found.
- **That an array's misses mean what they usually do.** With ranges halved, up to 16 of 150 arrays turned suspect for missing sounds that they
  could not hear. A landmark in a surge now has the range that its own reports show.
- **That a fast array is a crowd.** The layout weighed 5 reports a second as overlapping sounds, and cut Fernmoor into four parts.
  With standbys and margins that filled two 2-core machines, which one part does not.
- **That a region can recover at leisure.** Two spells and 2.5 s each were over the 1% of time that a well region may be degraded.

## Faint sounds in a downpour

Four of the second generator's seeds recalled 84 to 89%, and one of the first's had 2.1% ghosts. We fitted each lost sound from its true
reports and listed every term of its odds. Most were in the downpour, and had three or four reports. Then we lowered the
threshold to −3.5, and regressed what each of 1,500 doubtful tracks turned out to be on its odds and on other things that could be known of it.

The largest fault was a bias. A surge's reliabilities were a histogram, and a sound's a smooth law. Firmware that sends five steps fills every
other bin, so each report, real or not, looked twice as much like a drop: 2.3 nats on a triple. Both now have the smooth law.

Each row takes one thing out of the whole. The ten worlds were tuned on (first 1, 2, 8003; second 3, 6, 9, 8004, 8012 to 8014), and have 5,786 sounds in rain.
The switches are in the commit "Try more evidence in rain, with a switch for each kind".

| Locator | Sounds lost | Ghosts | Kept |
|---|---|---|---|
| Before | 634 | 30 | |
| With everything | 241 | 32 | |
| Without smooth reliabilities | 350 | 20 | Yes |
| Without durations, which five of the worlds send | 393 | 59 | Yes |
| Without the wait for witnesses | 245 | 41 | Yes |
| Without spots remembered for 30 s | 257 | 30 | Yes |
| Without report counters, which show that a silent array lost nothing | 244 | 37 | Yes |
| Without a search from known spots | 248 | 25 | No: a ghost for each sound, and about a fifth more CPU in rain |
| Without starts of a sixth of the usual merit | 241 | 30 | No |
| With 16 partners, not 12 | 241 | 32 | No |
| With five times the budget | 239 | 32 | No |
| With 0.5 needed after the wait, not 0 | 261 | 23 | No |

Durations are tallied in the same bins for sounds and for the surge, label by label, so that the fault of the reliabilities cannot recur. How much they
are worth in a real forest is unknown, since only one generator sends them.

The wait costs no recall, because a track must end at odds of 0 to stand anyway. Ghosts had been published at 2.5 to 5, and then lost up to 3 to silence.

The regression also ruled things out. Taking a track's remoteness from the nearest array and not the nearest member, counting reports that nearly fit,
and letting doubtful tracks vouch for each other each moved recall and ghosts along the same curve. We had expected the budget and the number of partners
to matter, and neither did.

## Noisy directions, and mountains

That left the first generator's worlds whose directions err by 4° or more, and rain in mountains. These twelve worlds were chosen for being hard, and have
5,411 sounds in rain (first 5, 10, 12, 22 at 100 arrays, 23, 27, 8003, 11000, 11009 and `mixed` 9002; second 8004, 8013). Rows add up downward.

| Step | Sounds lost | Ghosts | Why |
|---|---|---|---|
| As above | 399 | 54 | |
| A start has a height; light rain keeps its ranges when its counts dip | 381 | 50 | In mountains, flat starts were up to 70 m short, and sounds with odds of 10 were never fitted. `mixed` 9002 went from 87.2 to 92.8%. |
| Cues enter the average over carries | 354 | 61 | Every member of a faint sound paid up to 2 nats for one cause. |
| Tried again: the search from known spots | 348 | 69 | Dropped. |
| Tried in its place: a wait of 1.45 s | 365 | 56 | Dropped. Tracks whose odds sag below 0 are often real. |

The cues gain 2.5 sounds for each ghost, about what a lower threshold does where ghosts are so few. We kept them because they also cut the regression's
log loss on the first generator from 90 to 83, with a weight near 1, so the evidence is real.

## What is still short

Seeds 11010 to 11029 of both generators meet every Must ([the figures](figures-of-components.md#rain)). But we had looked at 11000 to 11009 first, and
two of the first generator's fail: 11000 recalls 89.1%, and 11009 recalls 88.8% with 2.7% ghosts. So 28 of its 30 pass. Their directions err by 4.5 and 5.2°,
and nearly one label in five is wrong. Most of their lost sounds have odds under 0 even when fitted from their true reports, so no search would help.
Each array's own gain, which would sharpen the levels, is not learned, and is the next thing to try.

`mixed` 9001 recalls 85%. It is switched on in a chorus, so its usual clutter is the birds', and light rain is no surge against that.

## Why true reports waited behind 429s

A node refuses live reports once its core has 100,000 unread, which is 22 s of a downpour. The old search fell that far behind. The limit
is unchanged, since it bounds memory, and the budget keeps the core far from it.
