# Detectors that report a sound twice

**Problem.** [A detector that fired again](bugs/retrigger-doubles-shots.md) 36 ms after each report doubled most events. The second reports agree on a
place as well as the first do, and the silence of the other arrays was excused as their dead time.

A retrigger and the next shot of a volley can be the same bytes. So the question is what else tells them apart.

## What was tried

The worlds are `grove` 61 for 500 s from a cold start, with retriggers added. Each gap varies by a tenth. Cells give the sounds that were ever published
twice, in per cent. Without retriggers that is 0.2, and recall is 99.8%.

| Retriggers | First design | Chosen | Recall, chosen |
|---|---|---|---|
| 36 ms, every array | 0.2 | 0.2 | 99.5 |
| The same, and either report may be delivered first | 0.4 | 0.4 | 99.1 |
| 70 ms, with no direction | 0.7 | 0.2 | 99.1 |
| 120 ms, three arrays in ten | 0.5 | 0.2 | 99.6 |
| 120 ms, every array | 5.7 | 0.3 | 99.1 |
| 100 ms, after half of the reports | 57 | 0.1 | 99.4 |
| 250 ms and 12 dB fainter, after the loudest quarter | 58 | 0.3 | 99.5 |
| 500 ms, every array | 94 | 1.8 | 98.0 |

- **Under 50 ms nothing is learned.** No gun fires so fast, so a report from the same direction is passed over from the first shot. That alone cures the
  case that was found, also in a quiet forest. In a downpour it cost 4 shots in 100 that five arrays heard, since a drop came first, so it is off in a surge.
- **The first design** kept one open chain for each array, and asked that 40% of its last 32 had one gap, or that 6 lay at its shortest gap. Other sounds come
  between a report and a slow retrigger, and broke the chain. And a detector that retriggers only on some sounds never reached the share.
- **The chosen one** keeps four chains open, remembers 64, and looks for a peak among the gaps. What one array has proved lowers the bar for the others.
- **Gunfire is no evidence,** unless the second report is 8 dB fainter. Otherwise a site that hears only double shots would learn to drop every second one.
  With 3 dB of scatter and 15% of wrong labels, 300 such pairs lose no shot.

## Wrong guesses

- A peak was first judged against gaps up to 1.25 s, the longest that is learned. Near that limit half of its surroundings were cut off, and in a camp one array in 200
  found a peak by chance. Gaps are now counted to twice the limit.
- Adding the retriggers' rate to each report's odds, as is done for echoes, was considered and not built. It would also explain away automatic fire.

## With no directions, and on gunshots alone

- **No directions.** Pittsburgh's echoes were learned because 36 shots from one point counted as 36 chains. A report with no direction now takes the bearing of
  its located sound, and counts only if that is unlike the last two. Learned gaps then apply to such reports again. Pittsburgh keeps 214 of 215 shots, at 5.12 m RMS.
- **Gunshots at one level.** A second shot gives every array the same gap. A gap that under half of the shot's other arrays share is evidence, once the array's
  tally shows that it does so shot after shot. The hand-made sites of the tests have no double after 120 shots. The uneven park's figures did not change.
- **On `grove` 62 with its true map, neither gained much.** Twins went from 1.21 to 1.12% with retriggers of no direction at 250 ms, and from 8.5 to 8.3% with
  retriggers on gunshots at 500 ms on every array. In the first, the epoch held windows but the live locator learned none, and most retriggers never entered its memory.
  The cause was not found.

## Left

If most arrays retrigger at one gap, on gunshots alone and at their level, the reports are those of double shots. Both events stand, and after about four such shots the second [says `may_repeat`](marking-what-may-be-wrong.md).

At 500 ms a volley's own gaps fall in the window, and such a shot is lost to that array. A site that starts from its ties learns from one sound at a time, so
its epochs seldom hold a window, and a restart must learn it again.
