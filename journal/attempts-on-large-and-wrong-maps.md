# Further attempts on faults of the map, none of which was kept

| Fault | What was tried | What it gave |
|---|---|---|
| [A small first map may be shown while bent](bugs/first-map-shown-while-bent.md). | The check for a map that still moves was given to all maps of 100 arrays or more. A linked map of 200 was bent by 150, 300 and 500 m. | Its worst array was first shown 9, 9 and 7 m out without the check, and 9 m with it. So no case needs it yet. |
| A province's map decayed after a machine was lost. A district that moves loses its sounds. | An uneven site of 350 arrays (seed 9501) got a new calibrator at 171 s, with only 20 s of reports. | After 140 s no array was wrong, and 346 were right, against 349 with no move. Their median error was 1.5 m, against 1.2 m. Losing the sounds does not by itself decay so small a map. The cause is still unknown. |
| The same, and [a province's worst area](bugs/province-cold-start-misses-locally.md). | 1,000 arrays in small districts started cold on three live nodes, which were killed or paused five times. | 0.15% of ellipses missed, and 0.51% in the worst area. Recall was 99.99%. The world was even, and the province was not. |
| [A district that shifts in a downpour](bugs/wrong-map-noticed-late.md) stays published. | All of the downpour's reports were given to the linker, as for a second opinion. | It linked no frame from 30 s of them, nor from 60 s. |

## What no report can show

Each pair of histories gives the same input, so one answer must serve both.

| One history | The other | The answer |
|---|---|---|
| A site is switched off, and laid out alike somewhere else. | It is switched off and on again. | It is taken to have stayed. Doubting that would leave every site unconfirmed after each power cut. |
| An array is moved, and hears nothing. | It stays, and hears nothing. | It keeps its place until it misses sounds. |
| One of two ties is 150 m out, across their line. | Both are right, and the site is turned. | The lines say `unconfirmed`. |
| An untied site's thermometers all read high. | It is larger, and the day is warmer. | Ellipses allow for 15 °C. |

## Every scenario beside release 0.6.0

One fresh seed of each of 26 scenarios ran on both generators (8100 to 8125, and 8200 to 8225), at 79c7df2d and at e31821f5. Each scenario had ties on one generator.
No world broke a target of right answers that it had met. Misses rose by at most 0.08 points, ghosts by 0.05, and the semi-major by 1.8 m (`rollout`). Recall fell by at most 0.11 points.
CPU time was typically a tenth to a fifth higher, on a busy machine.
