# A province's cold start on full machines

## The problem

On six machines of four cores, a province with eight ties had 67% of its arrays in one frame after 540 s, and left 0.48% of its sounds published twice.
From fixes, it located 18% of the sounds of 30 to 60 s, and 90% only after three minutes.

Local figures are single runs on a machine at a load of 20 to 40, where equal work varied by half. Seeds 13 and 301 also served for tuning.

## What was found

| Cause | How it was found |
|---|---|
| Every district's process compiled the search for plain sounds, at its low priority. `soundfix compile` had never reached it, the vote or the estimator. | It was 38% of the districts' samples on the six machines. |
| A mapped district went on using a whole core. After a first map of 31 to 52 CPU seconds, three districts took 28 to 54 more by 400 s. Three in four of the arrays that they gained were in margins. | Each round's stages were timed. |
| Old debts were held only on a machine with no idle processor. But processors are left idle on purpose while cores wait. | By reading. Those machines were 12 to 22% idle. |
| The first cut knew three quarters of the borders between gateways, and followed quiet ground. Seed 13 got two districts in pieces, and one of 25 by 5 km that bent too much to show more than a quarter. | A plot of a live start that stood at 75% from 360 to 440 s, with time to spare. |
| Margins of three edges grew with each screen, until a district read 2.4 times its own arrays. | The same run's plans. |
| A part's margin was its districts' margins, of which the first held 43% of the arrays within 400 m. Two parts then each published the sounds in a gap, also when they swept the past. The repair was an old debt. | By reading, and by the plans. In a replay with whole margins, no sound was heard by two frames. |
| Three nodes got 5, 1 and 1 districts, since they were placed by what they would cost once settled. | The same run. |
| From fixes, the planner's and the districts' processes began to load only once reports had come. | The cut came at 17 to 22 s. |

## The cut

A radius is the root mean square about a district's middle, and a disc of 2,000 arrays has 4.9 km.

| For seeds 13; 301; 21, of 14,000; 16,000; 40,000 arrays | Largest radius, km | Arrays apart from their district, % | Arrays within 400 m that are read, % | Read over own |
|---|---|---|---|---|
| Spectral, after one screen, with three edges | 9.2; 11.7; 10.1 | 3.3; 4.4; 1.2 | 43; 41; 59 | 1.25; 1.26; 1.38 |
| The same after two screens | 6.7; 13.2; 7.1 | 1.3; 5.4; 0.3 | 72; 76; 79 | 1.55; 1.49; 1.64 |
| The same, with all borders weighed alike | 13.3; 5.8 | 4.8; 0 | 73; 81 | 1.57; 1.50 |
| Laid out in a plane, after one screen | 6.6; 8.7; 10.6 | 0.1; 2.7; 0.9 | 45; 49; 66 | 1.26; 1.31; 1.46 |
| Laid out, after two screens | 6.3; 5.9; 6.4 | 0.9; 0.2; 0.2 | 84; 84; 84 | 1.59; 1.52; 1.70 |
| **The same, with two edges** | the same | the same | 74; 80; 79 | 1.31; 1.30; 1.35 |

The two screens of this table were at 90 and 170 s. The planner's are 30 s apart. A later first screen is no substitute for a second: at 170 s it found 78 to 82% of the borders, and two found 89 to 92%. Each screen compares a gateway with those near it in the last one's graph.
Two edges made first maps about a quarter cheaper than three. Seed 13 then had 83% in one frame at 420 s and 90% at 454 s, on half a core for each district.
On seed 305, of 12,000 arrays and not tuned on, 90% took 272 s for 285. A live start of seed 13 on three nodes had 89.6% at 444 s, for 75%.

On the six machines the second screen cost about 50 s, and the cut came at 200 s. Each district then unpacks all that the site has sent, since earlier reports are not stored by district.
So the processes now load before the first screen, which runs sooner. On two seeds of 18,000 arrays:

| Screens when a quarter of the arrays have sent under | Largest radius, km | Arrays within 400 m that are read, % |
|---|---|---|
| 18 and 38 | 6.9; 6.1 | 62; 69 |
| 24 and 46 | 8.0; 6.5 | 72; 66 |
| 38 and 54 | 7.2; 6.3 | 69; 64 |

The first row read only 64% in the tests' site, so 20 and 42 were chosen.

That did not help the six machines, which were cut at about 200 s again. Their screens were not timed. Probably their quiet ground sends 42 reports only after the wait of 140 s has ended, and the second screen then takes a minute.
They had 61% of the arrays calibrated at 420 s, for 52%, and 70% in one frame at 444 s. Of the sounds, 0.22% were ever published twice and 0.04% stayed so, for 0.68 and 0.48% in a run of 540 s.

## The idle first 200 seconds

The wrong guess was that the machines idle because the cut is late. The cut came at about 110 s, and the districts then wait until 200 s for their quiet ground.

| Use of that time | Result |
|---|---|
| **A second screen** | Above. |
| Link at 147 s | The first map had 50 to 86% of a district, for 52 to 90%. Then 90% took over 100 CPU seconds, for 69 to 85, and came no sooner. |
| Link the busy ground early, and keep those links | Not built. It could save about 4 of the linker's 9.4 s, which is a tenth of a first map. |
| Link a node's districts in turn, so that the later ones have heard more | Not built. A link gains 3 to 5% of a district in 50 s, but earlier maps begin the locating that slows the rest. On paper the two cancel. |

The linker's last three screens, for clocks that receipts do not centre and for arrays that are upside down, added at most 20 arrays to a district, for a fifth of its time. They are now tried on a sample first, which saves 2.5 s.

## Who gives way

| Option | Why, or why not |
|---|---|
| A higher priority for the threads of districts with no map | Threads share Python's lock, and raising one takes a privilege. |
| Longer pauses between a mapped district's rounds | Reboots would wait too, and a round's growth takes seconds once begun. |
| **Tell the calibrator to give way** | It then follows clocks, repairs and checks, but does not link, merge, seek or solve, unless a fault calls for it. |

Standbys were left alone. They cost about 1.4 of the 24 cores, and a loss in a cold start would otherwise stall the ground that is mapped.

## A late service made districts dearer

While nodes lag, every array's receipts jump, as if its clock had stepped. Each round then voted on all of them, and each was audited. On the six machines that was a third of the districts' time, just when they had none.

With each of six nodes late by 0 to 3 s for 110 s, a resting district of 2,800 arrays took 37 CPU seconds in 160 s, for 3.8 when calm. It now takes 5.5: once over a tenth of a large map is suspected and a vote finds no step,
the next vote waits 15 s unless a step is proven, and no suspect is audited. In seven trials with real steps of 45 to 280 clocks among 300, with and without the lateness, none was found later than before.

## What stands in the way

From fixes, the six machines had 80% of the arrays placed at 118 s, for 64%, but located only 57% of the sounds, for 77%: their cores fell behind and skipped reports.
Locating by a draft takes 41 µs a report, and by the true map 22. No one sigma is the cause: halving that of the headings saves 3 µs, and the others nothing.
Learning the noise laws hardly changed that ratio.

Seed 13 is short of sounds, and not of time. At 300 s a tenth of its arrays had heard under 23, and five of its districts could link 69 to 91% of their own in one frame.
Growth costs 12 to 20 CPU seconds for each 2% of a district, since each step hears and solves the whole map.
