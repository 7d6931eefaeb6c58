# Ellipses where sounds crowd

**Problem.** On an uneven site from an outside simulator, 1.5% of ellipses missed in all, but 16% where sounds were 11 times as dense as at Fernmoor's peak.
We do not have that simulator, and our scorer gave only a site's average.

## Seeing it

The scorer now halves a site into areas of 500 to 1,000 sounds, and judges the worst. With fewer, one saw's 60 revs would decide an area.
Both generators got a scenario `crowds`, and the third a switch. In about twenty worlds, release 0.5.0's worst area missed up to 9.6%. **We did not reproduce 16%.**
Tight spots, a crowd off the site's corner, a crowd in a site of 700 arrays, 70% of echoes and a dead time of 0.6 s all missed less. Wide crowds with long dead times
or blurred directions missed most. So the fix aims at a factor of three or more, and at the cause.

## The cause

In the three worst areas of four worlds, 3.1 to 3.3 points of the misses were lines with a stranger among their reports, 0.9 to 1.5 were ghosts, and at most 0.6 had only right reports.
Lines of three reports missed 7%. We counted the strangers among the members of lines with three or four, by each one's gain, on the true map:

| Gain | 1 to 2 | 2 to 3 | 3 to 4 | 4 to 5 | 5 to 6 | 6 to 7 |
|---|---|---|---|---|---|---|
| Foretold by the gain | 18% | 8% | 3% | 1.1% | 0.4% | 0.15% |
| First generator, in a crowd | 36% | 16% | 12% | 4.7% | 3.0% | 1.3% |
| Second, in a crowd | 37% | 22% | 12% | 6.8% | 3.9% | 2.3% |
| Third, in a crowd | 32% | 18% | 11% | 6.9% | 4.5% | 2.8% |
| First, calm | 39% | 29% | 5.8% | 1.8% | 2.1% | 0.5% |

So the law is nearly the same everywhere, and a crowd only has more low gains. The ellipse trusted the gain itself. It also took out only a doubtful report's time, and left in its direction.

There was a second fault. Crowding was counted from the last 64 sounds at an array, which in a wide crowd span 3 s and not 10, and only within 200 m. So it was about 0.04 in wide crowds.

## What each change gained

On the true map of the second generator's `crowds` 3. Each row but the last group adds to the one above. Shares are in per cent.

| | Misses | Worst area | Ghosts | Recall | First; final semi-major |
|---|---|---|---|---|---|
| Before | 3.8 | | 1.13 | 97.7 | 21 m |
| The counted law, and the whole report taken out | 2.4 | 4.5 | 1.13 | 97.7 | 27; 6.7 m |
| A district over 1.25 sounds a second a km² is a crowd | 2.0 | 3.7 | 0.75 | 97.7 | 26; 7.1 m |
| Doubts count four times in a crowd | 1.6 | 2.6 | 0.75 | 97.7 | 30; 7.4 m |
| *Each of the rest is added to that row alone* | | | | | |
| **From 0.8 sounds, not 1.25** | 1.4 | 2.4 | 0.60 | 97.7 | 32; 7.9 m |
| **The share grows with the doubt, not its square** | 1.1 | 2.1 | 0.75 | 97.7 | 45; 9.0 m |
| First reports of other sounds scale with the district's rate | 1.4 | 2.2 | 0.67 | 97.5 | 31; 7.5 m |
| 1.5 more log odds for good | 1.6 | 2.6 | 0.69 | 97.3 | 30; 7.3 m |
| A wait of 0.9 s, not 0.45 | 1.6 | 2.6 | 0.68 | 97.6 | 30; 7.4 m |
| Twice the bar for listing a report | 1.6 | 2.7 | 0.73 | 97.7 | 31; 7.7 m |

The two in bold were kept, the second only in crowds. The others cost recall or time, and gain little. On calm `grove` 1 the first semi-major went from 15 to 16 m, and the final stayed at 6.
In a crowd more first lines wait: the wait of the slowest twentieth went from 0.21 to 0.48 s. [The results](figures-of-components.md#crowds) have fresh seeds.

## Wrong guesses

- That the site's average laws would fail a small crowd in a large site. Three sites of 700 arrays missed at most 4.4% in their worst areas.
- That the map would be worse in a crowd. Lines with only right reports hardly ever missed.

## Left

Recall in a crowd is unchanged, and is a [limit of detection](bugs/r39-crowd.md). With a dead time of 0.6 s, an eighth of the arrays of one crowded site had no place after 400 s, in release 0.5.0.

## Giving back what calm ground paid

The first version made first ellipses 11% longer everywhere, which took two of five `churn` worlds past their 30 m. It also doubled the locator's p99 wait on an uneven park
(9,000 arrays, seed 7301). All rows are on the true map, with shares in per cent.

| Park | p99 wait, ms | Ghosts | Worst area |
|---|---|---|---|
| Release 0.5.0 | 207 | 0.10 | |
| A district waits from 0.8 sounds a second a km² | 416 | 0.04 | |
| From 1.5, with 7 log odds for each unit of crowding | 339 | 0.06 | 2.2 |
| From 2, with 9 | 314 | 0.06 | 2.2 |
| From 0.8, for only 0.12 s | 252 | 0.06 | 2.1 |
| No district waits (the ghosts of `crowds` 3 go from 0.60 to 1.10) | 240 | 0.07 | 1.8 |
| **The rate is scaled by the square of the strays** (`crowds` 3 has 0.66) | 240 | 0.07 | 2.1 |

We first guessed that the park's districts were less busy than a crowd, so that a higher threshold would part them. They are not: the busiest tenth of each has about 2.8 sounds a second a km².
What differs is the rate of strays, which is 0.1 a second from each array in the park and 0.25 to 0.4 in the crowds that have ghosts. The remaining 33 ms is not the district's wait, and was not traced.

| `churn` 61001 | First semi-major, m | First lines' misses |
|---|---|---|
| Release 0.5.0 | 17.6 | 0.73 |
| A doubt of 0.2 counts in full, and crowding starts at 0.8 | 20.1 | 0.42 |
| Crowding starts at 1.25, alone | 19.9 | 0.42 |
| In calm ground it takes a doubt of 0.4, alone | 19.0 | 0.53 |
| **It takes 0.5, and crowding starts at 1.25** | 18.6 | 0.55 |
| No allowance for strangers at all | 17.2 | 1.01 |

With 8 ties, the first semi-majors of `churn` 61001 to 61005 went from 26.0, 30.4, 20.8, 19.7 and 31.4 m to 24.1, 28.7, 20.4, 19.1 and 29.1 m. At most 0.42% of their first lines miss.
