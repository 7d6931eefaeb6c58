# Telling a gun from a crow

With `--kind gunshot`, `detect` called 79 of 80 loud real clips of birds, frogs, dogs, thunder and knocks gunshots.
The target was at most 5% of other real sounds called a shot or a saw, with 90% of real shots and saws kept.
**It was missed:** 5.1% of other sounds, 73% of forest shots, and 7 of 8 saws. The manual has the final table.

## What could be learned from

No pretrained AudioSet model could be had: AST, CLAP and CED were tried by name. Only ESC-10 of ESC-50 allows any use, and the
Vietnam clips state no licence, so the rest only tested. That leaves 19 tracks of real shots, all from one range, and 32 clips of saws.
So most shots in training are Friedlander waves, sent through made-up reverberation. `classifier-credits.md` has the sources.
FSC22 and VCSL were too large to get. The Vietnam audio is only in that repository's history.

## The steps

Each was judged on ESC-50's folds 3 and 4, and on the Vietnam clips outside `test`. A clip counts if any one report is wrong, and has about
six. The spectrograms of mistakes on those clips guided which sounds to make up, and the two thresholds were chosen on them.

| Step | Others called shots; saws | Vietnam shots of 88 | Rendered shots of 40 |
|---|---|---|---|
| 60,000 scenes, both thresholds at 0 | 9.7%; 12.6% | 68 | 38 |
| 90,000, with bellows, flies, bells, rustles and sounds that switch on; shots with slower rises, combs and less bass | 7.0%; 6.6% | 78 | 39 |
| 280,000, with breaking glass and aircraft. From here on ESC-10's classes are left out of the test | 3.9%; 6.7% | 78 | 34 |
| The mean of the last two networks, which was not worth twice the work | 5.0%; 4.7% | 77 | 38 |
| The third, on one channel, with thresholds of -0.5 and 3 | 3.8%; 2.5% | 79 | 34 |
| 70,000 more, with near, dry shots: **shipped** | 4.1%; 3.1% | 74 | 40 |

The last two runs were `train FOLDER a.npz` and `train FOLDER b.npz --start a.npz --scenes 70000 --seed 2`, about 30 minutes on four cores.
The first of them drew no near shots, so the committed scenes will not give the same weights.

**The wrong guess** was that a shot is a bang with a long tail. The third network passed its tests, and then called only 4 of 19 events shots on the way from
audio to the feed, since the nearest arrays hear a dry, clipped click. Mending that cost five of the 88 distant shots. It uses the renderer of the tests, so rendered shots
are no longer independent evidence.

The kept-back clips were therefore scored twice, and nobody looked at their mistakes. The third network had 22 of 392 others, 425 of 603 shots and 7 of 8 saws.
Nearly all those shots seem to be from another forest and recorder, which is probably why they do worse than the 84% above. Licensed forest shots would help most.

The median of three channels' spectra took 50 ms a sound, which a small computer could not afford in rain. One channel and SciPy's transform take 7 to 11 ms.
A longer wait than 0.64 s would show the second knock of a series, but would use up the 2 s in which a sound is promised. That was not tried.

## Confidence

The weights of votes and level are reasoned, and not fitted. The ceilings for doubts were first guessed, and one was badly wrong: lines that may be thunder had 0.5,
and were right over 99% of the time, so a least confidence of 0.8 would have silenced every shot in a storm. They were set from seven simulated worlds, and judged on six others.
Saws with the doubt `engine` are right 97 to 100% of the time in most worlds, and 37% under aircraft, and one number cannot know which. A real forest's mix of sounds is unknown.

Both numbers come from the call that dates lines, which has the ranges already. Measured in pieces, that adds 0.5 µs a line of 12 reports, 0.15 µs of Python, and 6 bytes. Any cost in packing was within the noise of about 1 µs.

## Batteries, expiry and tiles

| | 60 arrays | 20,000 |
|---|---|---|
| Storing a day's batteries; the day's first forecast; each later use | 5; 2; 0.1 ms | 5; 23; 0.6 ms |
| `/v1/problems`; a page of arrays to visit | 5; 12 ms | 4; 370 ms |
| Checking a token with an expiry, beside 0.3 µs without | 0.7 µs | 0.7 µs |
| One tile of 100, and of 160,000 | 0.2 ms | 0.1 ms |

An expired token is refused when it is used, and is not revoked, so that neither a wrong clock nor a late admin costs a visit to a gateway.
PMTiles' own reader parses every directory for each tile, which took 320 ms, so directories are cached.
