# Locating by a draft while the first map waits

## The problem

With fixes for most arrays, two targets pulled apart. Nine sounds in ten must be located within 30 s of a start at peak, and a
district's cold start must cost a fifth of release 0.7.0's. On 2,800 uneven arrays the vote waited 50 to 60 s for quiet ground, and the
first map came at 76 s with 74% of the arrays. Growing it to 90% took three more passes, and 84 CPU seconds in all, against 120 for 0.7.0.
An earlier map would need yet more passes, and a later one would locate nothing for two minutes.

Each figure is one run on a loaded machine, so allow a fifth. Worlds are `simulate province --uneven --fixes 0.95`.

## Options

| Option | Outcome |
|---|---|
| Solve early, and grow | This is what there was. |
| Vote once, late | A prototype cost about 22 s, but nothing was located before 130 s. |
| Show the voted frame inside the working map, and hold its passes | Not built. Shown placements change the gauge, the gate, the checker's bodies and where a solve runs, and a wrong one could no longer just be dropped. |
| Publish the vote as a map from ties | Not built. The frame would be renamed at the first solve, and a restart would hand a busy site to the estimator. |
| **Publish a copy of the working map that holds the vote** | Built. The real cold start never sees it, and takes only its frame's name. |

## What each step gained

| Step | Effect |
|---|---|
| The draft itself (2,800 arrays, seed 74) | It came at 23 s, and 98% of the sounds were located. Misses were 1.2%, ghosts 0.93%, twins 1.5%, and the median semi-major 26 m. |
| A wind of 2.5 m/s, and the first vote by the mean count | It came at 18 s, with ghosts at 0.76%. |
| Sigmas of headings and clocks that match the vote's measured errors | Recall went from 98.1 to 98.6%, and ellipses from 28 to 24 m. Ghosts stayed. |
| A higher guess at each array's strays | Ghosts fell to 0.54%. |
| Votes guided by neighbours' bearings | At 25 s, arrays with headings sent 83 to 89% of the reports, for 60 to 80%. They cost up to a quarter more. |
| A trial on plain sounds | It refuses four in five of the arrays over 120 m out, half of those 60 to 120 m out, and one good array in a hundred, for 0.4 s. |
| The last two together (2,000 arrays, seed 75) | Sounds of 20 to 30 s located within 10 s went from 67 to 91%. Ghosts fell from 0.51 to 0.35%, and twins from 1.5 to 0.5%. |
| Resection that goes on while it succeeds, between the first two passes | About 160 arrays more are placed, for 4 s. |
| Showing those in the first map, unless the solve moved them | Seed 71 reached 90% with 38 CPU seconds, for 60. |
| Noise laws from the sounds of 250 arrays, learned once (2,400 arrays, seeds 401 and 402) | Ghosts went from 0.42 and 0.55% to 0.28 and 0.18%, twins from 0.8 to 0.54%, and recall from 99.1 to 99.7%. It costs 0.35 s. A yet higher guess at the strays changed nothing. |
| The vote in single precision, with vectorised loops | It takes 0.65 of the time, and gives the same headings. |
| A shorter wait for the next vote once 86% are ready | With sharper laws one test world just missed 90%, and its map then came at 152 s. Now it comes at 122 s. |

On 6,000 arrays in districts, 92% of the sounds of 20 to 30 s were located within 10 s. On an uneven Fernmoor it was 88%, and 91% in each of the next two.

## Wrong guesses

- **Quiet ground was thought to be the draft's limit.** On seed 75 a third of the sounds waited, and all were in the busiest tract. At three times
  the peak's density, times alone agree by chance for most spots, so no heading led.
- **A fix that is far out was thought to get no heading.** A third of those over 60 m out did, and over half with guided votes. Sounds from the side still fit.
- **The vote's odds were to give each array's share of useful reports.** They correlated with the measured shares by 0.24, and made the first pass twice as dear.
- **Nine arrays in ten were expected to fit four sounds in the end.** Among many blunders they never do, so the wait also ends when votes stop gaining.

## The price, and what is left

- While a draft is in force, ghosts are 0.2 to 0.3% and ellipses 24 m, where a solved map has 0.1% and 11 m.
- Drafts cost a district 7 to 9 CPU seconds. Locating also begins at once, and competes with the passes on a full machine.
- The solved map withdraws the few per cent of a draft's arrays that it cannot yet show.
- [On live nodes](a-cold-start-on-full-machines.md), the start was held up by loading and compiling code.
