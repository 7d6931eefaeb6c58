# Finding a step of some clocks by its twin sounds

## The problem

When half the clocks step by 1 s on `quiet`'s slow radio, receipts do not show it, and each group of clocks locates its own copy of every sound.
In three traced worlds the checker of the map noticed after 60 to 160 s. In all three it then moved the clocks that had not stepped.

## The options

1. **Merge the copies more freely.** This was not built. It would leave the clocks wrong, and could merge the shots of a volley.
2. **Take the pattern of twins as the evidence** (`calibrate/clocks/repair/twin_steps.py`). This was chosen. [The method](../docs/internals/tracking.md#clocks-that-step-together) describes it.

`python -m bench.clock_steps 0.5:1 --scenario quiet --arrays 100 --seed N` gives these percentages, before and after.

| Seed | Ever published twice | Left so | Recall | Misses |
|---|---|---|---|---|
| 8201 | 36.9, 14.2 | 9.4, 0.4 | 100, 99.6 | 1.3, 0.4 |
| 8202 | 23.2, 6.9 | 0, 0 | 100, 99.1 | 1.3, 0.2 |
| 8203 | 9.1, 3.4 | 0, 0.3 | 98.3, 98.3 | 0.6, 0.5 |
| 8204 | 13.8, 6.6 | 2.6, 0 | 97.0, 99.2 | 1.5, 1.3 |
| 8103, used in development | 13.8, 5.3 | 0.9, 1.2 | 85.3, 90.4 | 0.3, 0.2 |
| 1, with 60 arrays, likewise | 28.9, 5.4 | 3.6, 0 | 93.3, 100 | 0.2, 0.3 |

It found no step in one world each of `steps`, `churn`, `crowds`, `camps`, `rifles`, `mountains` and `dawn` (seed 9301, 80 arrays, 500 s). In `crowds` it examined 17 patterns and refused all.

## What went wrong on the way

- Each newly stepped array made the whole frame forget its sounds since the step. With only their own area forgotten, and only nearby arrays sorted, recall rose from 94 to 100% on seed 1 and from 90 to 98% on 8101. The two changes were not measured apart.
- One vote was enough to keep an array's old clock. A sound that straddled the step so left two arrays wrong. It now takes two.
- The search for a step's moment in a backlog took a slow radio's late reports for one, and moved the step by up to 27 s. It now leaves these steps alone.

## What remains

- Sounds are published twice until the pattern shows, and until a sound has reached each group of arrays.
- A step inside the linker's window holds up a cold start. On seed 8103 over half the arrays are unlinked until 440 s, and 29 of 100 at the end. Without the step, recall is 100%. Why release 0.5.0 had 96% there was not traced.
- Copies with fewer than seven arrays between them are not merged.
  A lower limit was not built. Two shots of a volley give three arrays each too, if the first leaves its hearers deaf. In five further worlds of 60 arrays, only one twin of that kind was left.
