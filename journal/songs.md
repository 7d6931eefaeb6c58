# The ellipses of birds' songs

**Problem.** On 4 of 20 seeds of the second generator's `dawn`, 5 to 17% of the lines that belong to birds missed. A song need not be located, but a
line of one must hold it. The [first remedy](weather.md#birds) widened every line with near reports while a surge showed a chorus.

Figures are for 150 arrays with no ties. Seeds under 100, 2003 and those from 8001 were tuned on. Seeds from 11001 were not.

## What the lines were

We listed each missed line with the true source of each report, and with the locator's state when it was proposed.

| Sort | How far out | Why |
|---|---|---|
| A song's own three reports, late in a thin chorus | 5-30 m | The calibration had taken the birds for usual clutter, which went from 0.11 to 0.26 a second in five minutes. The surge ended, and the widening with it. On seed 8004, 29 of 31 misses came after 200 s of song. |
| The same, in the first 10 to 35 s | 8-20 m | No surge showed yet. Where six songs are published in all, as on seed 8017, one is 17%. |
| A song's two reports and a stranger | 30-500 m | The two rays are often nearly parallel, and the stranger sets the range. The doubt about a member left out its time but kept its direction, and was linear. |

The widening itself was enough. On seeds 8004, 8009 and 8010, 2 of some 760 widened lines missed, and 69 of the other 610.

**Wrong guesses.** That the height prior was wrong for a bird in the canopy: their onsets had true sigmas of 10 to 50 ms, and allowing for those alone cured them.
That two songs were blended: that makes ghosts, which were 0.1% of events, and not misses.

## Options

| Option | Result |
|---|---|
| Tell a chorus by the absolute rate of strays that repeat a bearing | Not built. At three arrays the lowest twentieth of songs had 0.02-0.04 a second, and the highest tenth of calm sounds 0.03-0.11, from crags and creaking trees. |
| Tell a song by its levels and reliabilities alone | With levels (seed 8004), 95% of songs scored above 97% of calm sounds. With no levels (seed 8009) the lowest twentieth of songs scored under the median calm sound. |
| Keep thin choruses out of the calibration's clutter | Not built. A mild surge is also how a clutter that was learned too low gets corrected. |
| Ask log odds of 8 of every line in a chorus | Not built. It would withhold about 85% of songs. The first birds, which no surge shows, would then be most of what is left. |
| Withhold a line that a pair and a stranger explain better | Worked out on recorded lines. It took out a seventh of the songs, a quarter of those with strangers and 3 of 27 ghosts, and cost up to 0.5% of real sounds. |
| **Weigh the song's readings on each line's own reports** | Chosen: `locate/clutter/songs.py`. |

## The readings

A line is weighed as a song of all its reports and, with three or four, of all but each one. A song carries about a third as far as other sounds, so it lies
within some 450 m along the ray of any array that heard it. Summing over 16 places on up to three rays gives the reading's odds against chance, and its mean square
offset from the fix. The line's own odds are against the same chance, and already count the arrays that stayed silent and the perches that each array knows.
So their difference uses every sign of a song at once, and needs no surge.

| Reading less line, log odds | Songs: 5%, median | Calm sounds: median, 90% |
|---|---|---|
| With levels (seed 8004) | −3.8, 1.6 | −14.7, −6.8 |
| Without (seed 8009) | −3.1, 1.5 | −7.8, −1.5 |

Songs' lines are judged apart from the rest, so their rarity is no excuse. A reading counts in full until it is 3 behind the line, or 6 in a chorus. With a stranger those are 1 and 4.
On recorded lines, with the old widening left in, misses of songs on 13 worlds fell from 113 to 7. Margins of 2 and 0 in calm left 10, and saved 0 to 2 m of first ellipse.

A chorus that the calibration has taken in now stays a chorus, for as long as the clutter is 1.3 times what it was before. That keeps the wider margins, and the lower odds that hold off ghosts.
On seed 11011, together with a change to the weighing of surges, it took all misses from 0.74 to 0.53% and ghosts from 0.31 to 0.21%.

## The wrong odds, at first

The readings were first compared with a line's final odds. Those are also against its being an echo of a known sound, which a further report lowers far less than it lowers chance.
So in a busy forest a line of eight reports could be within the margin of a song. Real maps hid it, since their own error is larger. Two failover tests showed it: the backfill
found so many ellipses that it could halve that the feed grew by 0.6%. The comparison is now with the line's support, which is against chance alone.

| Median semi-major, by reports (`fernmoor`, seed 13, true calibration) | 3 | 5 | 8 | 9 |
|---|---|---|---|---|
| Without the readings | 21.1 m | 11.5 | 5.0 | 6.9 |
| Against the final odds | 26.3 | 20.5 | 13.1 | 6.9 |
| Against the support | 22.9 | 11.6 | 5.0 | 6.9 |

The second generator's `dawn` is still right on 12 of 12 seeds (8004, 8009, 8010, 8017, 11021-11028), with birds' misses at most 2.2%. The other figures on this page are from before this change.

## Songs that pass for a run

On seeds 11005 and 11017, and `mixed` 8005, a ghost of a lasting source with the label `bird` was published in the first 40 s. No sound had borne that label, so the laws took it for rare by chance too, and
it counted 2.2 in log odds at each array. The chorus was still under the 0.12 strays a second at which runs are doubted. Doubting runs in every young surge would also delay aircraft,
which keep one going for a third of `sky`. But their strays repeat no direction. So a run gets the full doubt in any chorus, however thin, if its label is common in the surge and rare among sounds.
On seed 11005 that took the ghosts from 0.17 to 0.02%, and the six such lines had been 12% of those of birds.

## What it costs

| World | Misses | First semi-major | Final | Recall |
|---|---|---|---|---|
| `fernmoor`, second generator, seed 1 | 0.60 to 0.54% | 23.5 to 23.9 m | 19.0 m both | the same |
| `offpeak`, first, 8002 | 0.50 to 0.44% | 45.9 to 47.6 m | 32.5 to 33.5 m | the same |
| `rain`, second, 8004 | 0.50 to 0.40% | 29.0 to 32.1 m | 19.9 m both | the same |
| `islands`, second, 8003 | 1.21 to 0.82% | 27.7 to 33.5 m | 16.3 m both | the same |

Noisy worlds pay most, since a faint sound among many strays does look like a song. A line that is weighed in full takes 11 to 28 µs, or about 1 µs for each report that comes.
Songs' own median semi-major grew from about 30 to 50-65 m.

## On new seeds

`python bench/scenarios.py dawn chorus --generator both --first-seed 11021 --ties with`. Figures are medians, in per cent.

| World | Seeds right | Misses | Final semi-major | Recall in birdsong | Ghosts |
|---|---|---|---|---|---|
| `dawn`, second generator | 20 of 20 | 0.37; birds at most 1.2 | 12.8 m | 99.6 | 0.07 |
| `dawn`, first | 10 of 10 | 0.32 | 16.1 m | 99.8 | 0.11 |
| `chorus`, both | 4 of 4 | 0.20-0.30 | 16-32 m | 98.7-99.7 | 0.11-0.26 |

With the readings alone and no ties, seeds from 11001 gave 19 of 20 in the second generator's `dawn`, and 10 of 10 in its `chorus`. The last two changes were made after looking at those.

## What is still short

- Where under 20 songs are published, one miss is over 5%. On seed 11010 it was two echoes of one song and another bird.
- A run with the singers' label can still get a line before any surge shows, as its first did on seed 11017.
- A restarted locator does not know that the usual clutter holds a chorus, and uses the margins of calm.
