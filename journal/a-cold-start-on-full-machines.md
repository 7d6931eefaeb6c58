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

## Timing every round

The six machines then had 37% of the arrays in one frame at 420 s. A whole province was run on 32 quiet cores, four to a node, with each round of each district timed.
That run already had the earlier screens below, and reached 88.7% at 345 s. On the six machines the same commit had 72% at 420 s.

| Cause | Evidence | Change |
|---|---|---|
| The second screen began at 140 s, and was in force at 204 s. | 40% of the districts have heard enough by 150 s. | From 60 and 125 s on, the screens run at 15 and 34 reports. The cut came at about 150 s on the six machines. |
| Two more screens ran while the districts were linking. | All screens took 693 CPU seconds, and all districts' rounds 1,954. | While the site starts, a screen waits twelve times as long as the last one took, unless 2% of the arrays have no home. |
| Mapped districts gave way only to two needier ones. | A node's last district took 160 s over 49 CPU seconds. | On a node with over four, one is enough. |
| Districts were kept to two processors of four. | On the six machines they had 0.9 to 1.9 cores, while 10 to 29% was idle. Live work wakes on any processor, so they got the idle time of two. | A district that lacks half its map may use them all, unless the node lags or its cores wait as long as they run. |
| Cores loaded their code after the cut. | Half of the parts had no holder for 5 to 10 s, and some standbys no core for a minute. | They load before it. |

| Screens at so many reports; three provinces | The second begins | Largest radius, km | Arrays within 400 m that are read, % |
|---|---|---|---|
| 20 and 42 | 138 to 142 s | 6.2; 7.9; 11.8 | 81 to 82 |
| 13 and 26 | 86 to 92 s | 11.6; 25.9; 26.8 | 69 to 73 |
| 14 and 26 | the same | 7.6; 9.4; 23.1 | 73 to 76 |
| The same, with exclaves given away | the same | 6.5; 6.8; 8.2 | 72 to 76 |
| **15 and 34**, with that, on one province | 116 s | 8.1 | 73 |

A radius of over 10 km is a district in pieces, which one to four false edges hold together. Counting weak borders as long in the layout made that no better.
At 26 reports the small sites' margins had only 56 to 73% of the near arrays. Neither more partners nor a third edge mends that at a fair price, since whole stretches of a border have no edge yet.
A noisy province (seed 7331, 59,000 reports a second) reached 34 reports at 78 s, largely with false ones. Its margins had 46%, 60% at 96 s, and 69% at 130 s. On the six machines another such seed, 7406, was cut at 90 s and stayed in six frames, with 49% in the largest.
So the lower counts hold only late, and a site of over 30,000 arrays always waits until then. That rule was checked only by the plan that it makes.
A cut at 100 s would also end no sooner, since a third of the districts wait until 200 s for their quiet ground.

| Tried, or suspected | Result |
|---|---|
| Ask the gate again once a first map's arrays are confirmed, since those may bend by 25 m and not 10 | One district then showed 90% of its arrays for 79%, a pass sooner. **Taken back:** of 24 districts of a noisy province one was bent, and had 96 arrays over 50 m out, for 34. |
| Link at 170 s at the latest | Six quiet districts' first maps had 84 to 89% of their arrays. At 200 s the linker alone has 91 to 99% of each of 32. |
| That reading the site's past is the largest cost | It was so only in a profile of the seconds after the cut. Unpacking takes 0.11 to 0.19 µs a report, and all reading was 7% of the districts' time. Picking rows from a block's planes saves at most 30%. |
| That reading grows with the site after the cut | A district touches 3.4 tiles of each write at 65,000 arrays, and 4.2 at 260,000. That is about 20 times its own reports at either size. |
| A cheaper first map | It takes 21 to 32 CPU seconds by itself, and 35 to 60 on a full machine. Linking is 11 of them, and no call in that takes over 1.4. |
| That association was half of a first map | The test had read its reports with `np.load`, which drops a type's `align` flag. Numba then sought the kernel anew at every call, for 10 ms. The service does not do that. |

A screen had at most sixteen searches, so each grew with the site. Now each has about 5,000 arrays on either side. All of them together still grow with the site's square, and none has been run at 260,000 arrays.
Stitching 130 districts takes 1.6 s.

## What stands in the way

That noisy province was run on the 32 cores with the early counts and the second look at the gate. Every district waited until 200 s, and first maps had about 83% of their arrays, so 81% were in one frame at 348 s.
It had 0.81% twins, and 14 arrays wrongly `calibrated`. By itself, one of its districts shows a bent first map for about 25 s, with or without that second look.

A district stays where it was first put. If its machine turns slow during the cold start, the whole site's map waits for it.

From fixes, the six machines had 80% of the arrays placed at 118 s, for 64%, but located only 57% of the sounds, for 77%: their cores fell behind and skipped reports.
Locating by a draft takes 41 µs a report, and by the true map 22. No one sigma is the cause: halving that of the headings saves 3 µs, and the others nothing.
Learning the noise laws hardly changed that ratio.

Seed 13 is short of sounds, and not of time. At 300 s a tenth of its arrays had heard under 23, and five of its districts could link 69 to 91% of their own in one frame.
Growth costs 12 to 20 CPU seconds for each 2% of a district, since each step hears and solves the whole map.
