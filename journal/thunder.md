# Thunder: a front that a bang must beat

## The problem

Hundreds of arrays report a peal. Any three of them can agree on a place on the ground, kilometres from the flash. Once clutter
followed the moment, most such fragments were gone. What was left, under the true calibration, was 0 to 24 events in twelve minutes
with full arrays, and up to 64 with flat ones. Nearly all of them missed.

## Options

1. **Free the track's height.** It needs no new model, but the nearest three reports rarely show the height, and flat arrays never
   do. A Cartesian fit is also far from linear at 4 km. Not built.
2. **Follow every front, from the stray reports.** It would see each flash, at the cost of a second search on every stray, in every
   forest. Not built.
3. **Follow a front only from a track that is about to be published** (chosen). The cost falls only on weak tracks with nearly parallel
   rays. In bearing, elevation and inverse range, one recursive pass is enough.

A front that the neighbours show is there whether or not the track is real. So only what the track's own reports add to it is set
against the track. Otherwise every shot in a storm would lose to the thunder about it.

## What each part gained

Events made of thunder, ever published, on the second generator's tuning seeds:

| | `sky` 1, 2, 3 | `sky` with `flat` 12 |
|---|---|---|
| Before | 9, 13, 24 | 64 |
| The front as a rival, and no line off the ground | 1, 2, 4 | 15 |
| Higher odds in the rumble, for 12 s about a front | 1, 2, 4 | 7 |

On those seeds, what remains with full arrays is lightning that strikes the ground in the site. Its foot is a real bang there, and is located to
within some metres of the channel. On new seeds (2000 and 2001, full and flat) there were 42 events before and 1 after. The ordinary
sounds that were lost rose from 13 to 19 of 15,685, and their wait at p99 from 0.11-0.18 s to 0.12-0.23 s.

## The miss

The whole service ran on `sky` seeds 3000 to 3004, tied and untied. The first generator's thunder gave no line. The second's has
longer channels, a rumble and strokes to the ground, and thunder's own share of misses was over 5% on three seeds of five. Those had
1, 9 and 4 lines, of which 1, 3 and 2 missed. Two of the six were a ground stroke's, 17 m off with a 15 m ellipse. The rest were
three-report fragments or a false run, mostly with a stranger among their reports. With so few lines, only none at all meets that row.
[Aircraft and lightning](sky.md) tells what was done about them.

## Wrong guesses

- **The ground model cannot fit a source aloft.** Its prior on height widens with the distance to the nearest array, so on exact
  reports it fitted a flash at 1,900 m up and beat the front, which is the same source with wider errors. A fit high in the air or
  beyond hearing now gets no line.
- **Odds over 60 never need working out again.** A track on a front reached 144, shed all but six of its reports, and kept those
  odds. They are now worked out whenever it has eight reports or fewer.
- **The front is cheap enough to follow always.** It cost 7 µs a report in camps. The members are now tried alone first. Flat arrays
  keep one full try, since bearings alone rule nothing out and the storm then went unnoticed.

## Not done

A flash that starts no track is not noticed. Over flat arrays its bearings meet beneath it, and can start a false run.
