# What the calibrator spends, and how a long solve stopped holding it up

Times are from a 32-core machine at a load of 20 to 45, on tuning seeds. They move by a third between runs.

## Where the time went

We had believed that a calibrated Fernmoor replayed at 7 to 10 times real time. That figure held the cold start, and reading the file.
With the two apart (`bench/calibrator_cost.py`), the code before this work already ran at 23 to 26 times once calibrated. (It is now 36 to 37, partly from a faster
locator.) Solves are a sixth of
the calibrator's steady cost, and association is half. The cost was in the cold start and on the park.

| Change | Before | After |
|---|---|---|
| The 24 error samples are solved together, sharing each read of the rows | 4.8 s at 800 arrays; 62 s at 20,000 | 1.5 s; 22 s on four workers |
| A pass hears only the ground round the arrays that are new or waiting | 52 s of passes on uneven traffic | 11 to 14 s |
| That pass looks as far back as 80,000 reports allow, not 100 an array | `camps` at 90% after 426, 506, 841 and 497 s | 337, 360, 568 and 287 s |

One product costs 42 ns an observation alone, 161 ns for 8 lanes, 238 ns for 12 and 267 ns for 24. So all 24 go at once. The number of lanes
reaches the kernel as a tuple's length, so that one source compiles to both a scalar loop and a vector one.

Two faults showed on the way. Lanes that went on after converging grew worse again (an error of 0.015 against 0.002), so each now stops by itself.
And with no upright prior, nothing braked the frame's tilt: steps swung it by 0.004 rad, and an exact problem failed to settle in one or two
runs of four. A brake of 0.0001 rad fought the wind, which does tell of tilt, and left 0.15 m; 0.01 rad does neither.

Two older faults no longer show, though we did not find which change ended them. `grove` seed 1006 had two calibrations, chosen by 0.2° of noise; six
draws now all end at 1.3 to 1.5 m. Small frames of `rollout` were up to 4% too small; over six worlds their mean error is now -0.4 to +0.4%, the worst is 3%, and
the errors are 0.5 to 0.9 of the stated sigma (RMS). A tighter prior on lateness (2 ms, not 10) changed nothing.

## The park

A solve of 20,000 arrays took 100 s, and each leftover array that the linker found called for two, with 1.2 million reports heard again.
No clock was followed meanwhile.

| Way | Why, or why not |
|---|---|
| Solve one district at a time, with its rim held | Not built. It cannot mend bending, and needs priors on the rim's clocks, wind and lateness. |
| Pause the solve between steps | Not built. The workers hold one job, and the tracker needs them. |
| **The same solve in a process of its own, adopted when it is due** | Epochs came every 12 to 25 s through it. The process peaks at 1.3 GB, and then ends. |

The answer is adopted at a time worked out from its size, and not when it happens to be ready, so a replay can be repeated. A machine over 2.5 times
slower than expected waits for the rest. Corrections are applied by id, so what was heard meanwhile follows its neighbours.

The calibrator's own peak after linking fell from 1,780 to 1,400 MB. A pass had copied three million reports to use the newest 1.2, and learned the noise
from all of those; and the tracker had heard a whole minute, 900,000 reports, in one stride. It now passes over all but the newest 400,000.
Linking peaks at 1,570 MB.

Not done: hearing every 24 s in place of every 8 would save a fifth of association, since the last 3 s are heard twice. A moved array would be noticed 16 s later.
