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

## Thunder over arrays that give no elevations

Such arrays let three claps in four alert, and the fix's own height had been found useless: on a map of flat arrays, shots on the ground were fitted at -190 to 170 m.
But against the *level* ranges, the nearest arrays of a clap were 30 to 400 m late, and those of a shot were not. So `fit/aloft.py` fits the square of the height, with all arrays on one level.

| Rule | Result |
|---|---|
| Levels, which flatten under a clap | Not built. A near array clips on a real shot, which flattens them too. |
| h² over (40 m)² by 1.5 sigmas | It flagged 16 lines of sounds on the ground, on mountains, young maps and in automatic fire. |
| By 2.5 sigmas | Two were left. In each only the nearest array was late, and one was a real clip's shot. |
| **By 2.5 sigmas, and still over the ground without the nearest array** | Chosen. None of about 5,500 lines of the gate's worlds was flagged, nor any shot of the worlds with claps or with real clips. |

That alone still let the estimator promote a clap later, after it had bent a young map to fit it. So the line also says `thunder`, which stays with its event. A doubted bang is then aloft
if that is merely the likelier reading, which took the claps that alert over flat arrays from 18 of 96 to 9. To forbid such a promotion altogether would
lose a real shot whose first fix was too vague for its level to count. The figures are in [the bug's record](bugs/near-thunder-alerts-at-flat-arrays.md).

## What it costs, and what is left

The rule believes the arrays' levels. On a still night, with all gains overstated by 0, 10 and 20 dB, 2, 5 and 38 of 81 other sounds alerted. Nothing in the reports tells overstated gains from a
louder forest with louder sounds. A blast or a firework that is as loud as a gun is called one.
Two ways to measure the gain were considered, and not built. The faintest reports give the background, but a still night at 20 dB too much is an ordinary day. Located saws and named shots have roughly
known levels, but those shots' levels span 25 dB, and a quiet site may hear neither for months. To raise the bar on such evidence would lose real shots in silence.

Near arrays do mislabel more, but whole clips fail too. A likely cause is that the network learned mostly from made-up shots. That was not confirmed, and the detector's wait of 0.64 s was not shortened.
