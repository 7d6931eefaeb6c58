# Times whose seconds and fractions roll over apart

Firmware often takes a time's seconds from one clock and its fraction from another: a clock chip and `millis() % 1000`,
or a GPS sentence and its pulse. Every time whose fraction is under some threshold is then a second early. Those reports
agree with each other, so an independent test (by a model) found 56% of a grove's sounds published twice, and no cause named.

| Option | Result |
|---|---|
| Only name the arrays | Not built. The sounds would still stand twice. |
| Mend a time as it is stored | Not built. A repeat is known by its time, and evidence must show what the array sent. |
| Find the threshold from sounds' residuals | Not built. It needs the map that such times spoil. |
| **Find it from receipts, and publish it with the clock** | 0.13% of that world's sounds stand twice, as in its control. Ghosts fall from 1.3% to 0.13%, and all 60 arrays are calibrated, against 52. |

Two reports in a row of one array share its clock's offset, so no offset is tracked. The one with the greater fraction seems
a second quicker exactly if the threshold lies between them. Each pair scores 64 thresholds by that. The calibrators see
mended times, and `ClockIndex.read` mends by the same number for the locator, the backfill and evidence.

These are the shares of a grove's reports that are read a second out, on two seeds.

| Radio | First 20 s | 40 to 80 s | After 160 s |
|---|---|---|---|
| Usual | 20 to 22% | 0.7 to 0.8% | 0.4 to 0.6% |
| Usual, with the two clocks 100 ppm apart | 20 to 22% | 0.7 to 0.8% | 1.2 to 1.3% |
| A further delay of about 1 s, as uneven | 22 to 27% | 16 to 17% | 1.3 to 2.0% |

A gateway that forwards once a second is the trap, since it too makes greater fractions quicker. With true clocks, up to
12 of 60 arrays then showed a sure tear. So the whole site also weighs its tears against that ramp, and in those worlds none
is mended. Heartbeats teach nothing, because a timer may give them all one fraction and they have a delay of their own.

A clock has one threshold for its whole boot. If the two clocks drift apart, a sound that is located again hours later has some
reports misread, and those are left out of it.
