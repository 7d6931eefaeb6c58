# A slower link, or a step of the clocks?

Receipts show only a clock's offset less its link's delay. On a map from ties, a gateway that turned 0.6 s slower was
taken for a step, and 11 of 46 later shots stood twice. The figures are from an independent test's generator, with 56
arrays and ten visits a day, and are of one seed unless more are given.

| Option | Result |
|---|---|
| Put the change down to the link if heartbeats keep their period, as the map from sounds does | Not built. Heartbeats that the clock itself schedules keep their period through a true step too, so it would break sites that are right today. |
| Give each stepped run a free lag of its own | Not built. Stations are fitted one at a time, so shots that only one half hears would make its lags seem known. |
| **Try each shared burst by both readings** | 0 of 46 stand twice. A link that is slow each night went from 5 twins of 77 to 1. |

The size of the change is the median of the group's steps, so a verdict adds no error of one array's own.

## Slighter changes

A change of 0.2 s is mostly within the radio's own spread, so no step is found, and the lines bend. I tried calling it a
step when five heartbeats in a row lie in one outer tenth of the law of delay.

| World | Twins, and lines that miss | With that test |
|---|---|---|
| One gateway 0.2 s slower | 6, and 13 of 206 | 0, and 3 of 232; but still 7 and 2 twins in two more seeds |
| Mesh routes that change by 0.12 s a hop | 1, and 17 of 151 | 1, and 10 of 151 |
| Clocks that are set every six hours | 0, and 1 of 169 | 1, and 10 of 202 |

It harms sites that are right today, so it is not in use.

## Covering what cannot be found

Sounds show a slight change, though not which arrays have it. So `tied/unsteadiness.py` widens every clock while recent sounds
stand twice or have early reports. The halves of a shot then join, and its bearings count for more.

| Signs that are used | Twins and missed lines in two worlds with one gateway 0.2 s slower |
|---|---|
| None | 6 and 20; 6 and 6 |
| Reports that are three sigmas early | 6 and 20; 0 and 1 |
| Those, and twins at a kept sound's spot | 2 and 5 in the first |
| **Those, and many that are two sigmas early** | 0 and 5; 0 and 0 |

The spread of all of a sound's errors was no use as a sign, since echoes give as much. In three weeks of right clocks, at most 4%
of eight sounds' sightings were two sigmas early, and the limit is 5%.

Shots right on the border between two links still miss, since their fits take up the gap: 11 of 20 against 12 in one world, and 4
against 7 in another, by under 10 m beyond their ellipses. A restart forgets the twins, but not the early reports.
