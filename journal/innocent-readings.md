# A fault of many arrays must beat every innocent reading

**The problem.** Release 0.8.0 tried slipped rows, crews' rounds and slow links against the present map, and took whichever fitted the bursts better.
But "the present map" meant one near sound of the usual loudness, on clocks that were right to 0.14 s. Anything else that was ordinary counted as evidence of a fault:
[a power cut](bugs/power-cut-unplaces-the-site.md), [far shots](bugs/far-shots-pass-for-slow-links.md), [unequal airtimes](bugs/right-survey-taken-for-slipped.md), and loud shots on a lake.

**The choice.** The present map's likelihood now includes those readings, and no detector was added for any of them.

| Innocent reading | Where |
|---|---|
| The sound was far off. | `Burst.unless_far`, before any trial |
| The clocks were misread, or are vague. | `Burst.redated`, at each trial |
| It was louder or fainter than usual. | A fourth unknown of each fix, in `Layouts.locate` |
| The array has a steady lag of its own. | A mixture in `Layouts.log_likelihoods` |
| The search missed the burst's best place. | The present layout may take the rival's fix, in `Layouts.evidence` |
| It was no single sound. | A burst that neither layout half explains is left out, and the best burst's say is capped. |
| Shuffled arrays hang in new places, and not at each other's spots. | Places between the spots compete, in `shuffles.py` |

## What lost

- **The belief's own variance of each lag,** which the report proposed. In the failing world that was 0.08 s, less than the fixed 0.12 s, since slow arrays are never direct and so teach nothing.
  Marginalising each array's lag took the false run's evidence from 28.6 to 3.4.
- **Asking only that the other bursts favour a run by 6.** A volley with lost reports and one more burst still moved 8 arrays. Capping the best burst at 6 leaves the whole prior to be beaten.
- **Weighing "set aside" against the present layout.** Having no place is too weak a rival: truly moved arrays scored -26 and -33, and healthy slow ones -23 and -35.
  Whether a crew has turned the array tells them apart, so that decides how much of a burst must be explained.
- **"No place" as the rival of a shuffle.** True shuffles beat it by 107 to 199, and arrays that hung 130 m from every spot by up to 146. Against places between the spots, the winning layouts scored 42 to 86, and at most 22.
- **That rival for arrays that were already set aside.** It left half a site with one position in six shots. A roughly right spot, with wide ellipses, serves better, so those arrays need a third sound instead.
- **A higher price for filling gaps.** Two arrays of a wrecked map then never came back.
- **A fit of all clocks for any one young clock that was 0.25 s late.** It fired on ordinary radios. The first shot of a site whose detectors fire twice is so near a threshold that it then stood twice.

## What is left

Two bursts that fit no one source, soon after a power cut, can still set their hearers aside, until the next bursts bring them back. A real slip is mended about one shot later than before, and ellipses cover it meanwhile.
