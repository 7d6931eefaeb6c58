# Deciding a sound's kind

## The problem

From real clips through `detect` to a webhook, 22 of 68 shots raised no alert, though all were located. `bench.audio.alerts` was written to show it: with release 0.8.0,
69 of 132 shots alerted on the clips that may be used for tuning. About a quarter of all shots had no `gunshot` label at any array, so no rule of votes could have reached 95%.
Their levels at the source were 124 to 149 dB. No other sound on the ground was located with over 117 dB, but thunder was located with 122 to 160 dB, in the air.

## The options

| Option | Result |
|---|---|
| Revise when the commonest label changes | Needed, but it mends only shots that most arrays name. |
| Three `gunshot` labels and 115 dB | Not built. It leaves the shots with no label. The first generator's other sounds have about 114 dB, and would often get three wrong labels by chance. |
| Retrain the classifier | Not tried. The forest clips state no licence, so they may not train it. |
| **A level that falls with the share of labels**, from 126 to 108 dB | Chosen. It alerted 131 of those 132 shots. |

The rule is in [the method](../docs/internals/locating.md#a-sounds-kind). It changes only the kind of a line. A track keeps its commonest label, which chooses its laws of range and noise,
so association and calibration are as they were. The feed applies the rule to every solver's proposal, and the live locator calls the same function to know when a line needs a revision.

## Wrong guesses

- A quarter of the bearings over 30° was to tell thunder. Claps from 200 to 300 m up passed it, and 2 of 28 alerted. With half of them over 12°, none did. Real shots' median bearing was level.
- "The nearer array is the louder in 70% of pairs" was to tell a point source from rain. The rule is asked anew at each report, and five random levels pass that test about one time in four.
  It now needs both a slope and a significant rank correlation.
- Revising at once for any new majority of `gunshot` labels gave a passing false alert for about one sound in 1,500, at five or six reports. Labels alone now wait for eight, or for the sound to fade.

## Figures

The final clips were rendered once the rule was fixed, and nothing was changed afterwards. Both releases replayed the same reports.

| | 0.8.0 | Now |
|---|---|---|
| Shots that alert, of 117 | 50 | 117 |
| Incidents for those shots | 51 | 119 |
| Other sounds that alert, of 164 | 1 | 1 |
| Shots and saws whose alerts say that they may be thunder | 31 | 0 |
| From a shot to its first `gunshot` line, at the median, in the two worlds | 2.1 s, 2.0 s | 2.2 s, 2.0 s |

On the gate's busy worlds, whose other sounds are as loud as their guns, false alerts went from 42 to 43 beside 2,490 shots. CPU time did not change measurably.
The gate refused one world of thunder with no map, in which one shot of 12 lost its `delayed` line. Release 0.8.0 loses the same line if the replay's step is 0.47 or 0.49 s in place of 0.5 s,
so that burst depends on when it is looked at. Why this change moved the simulated times of the calibrator's rounds by some milliseconds was not traced.

## What it costs, and what is left

The rule believes the arrays' levels. On a still night, with all gains overstated by 0, 10 and 20 dB, 2, 5 and 38 of 81 other sounds alerted. Nothing in the reports tells overstated gains from a
louder forest with louder sounds. A blast or a firework that is as loud as a gun is called one.

Near arrays do mislabel more, but whole clips fail too. A likely cause is that the network learned mostly from made-up shots. That was not confirmed, and the detector's wait of 0.64 s was not shortened.
