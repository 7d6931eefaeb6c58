# The last account: a line for whatever four arrays heard

## The problem

Shots got no line beside saws, in volleys, after bursts of automatic fire, and on any site with over 500 detections a second. Each had been
treated as its own bug. Worlds that were made to hold them (now `bench.hard_shots`) showed five causes.

| Cause | Remedy |
|---|---|
| A known sound's reports counted as the background of the next one. | `bursts/leftovers.py` searches again without them. |
| What a located shot left over was dropped as echoes, unless it came late and from many arrays. | `bursts/further_shots.py` seeks one common gap, or one other place. |
| A `delayed` line held a whole volley. When one shot of it was located, the rest were let go, and nothing looked at them again. | Whatever such a line, or a retracted shot, lets go is owed a search. |
| A burst of 20 rounds makes over 300 detections, and so passed for a busy site. | Quick fire counts once at each array. |
| The limits on traffic were of the whole site. | `bursts/traffic.py` drops only the busy arrays' detections. |

A saw that began beside another had no burst, so `bursts/steady_saws.py` seeks it by its steady directions. The spans that are owed a search
are in the checkpoint. A burst that the limit on alerts turned away was lost, and now joins them.

## What each step gained

These are the shots with no line, on four seeds of each kind, which also served for tuning. The first figure is with ties, and the second without.

| Step | Automatic fire, of 718 | Deaf detectors, of 143 | Two guns, of 92 | A faint shot after a loud one, of 87 |
|---|---|---|---|---|
| None | 408, 319 | 15, 3 | 5, 0 | 0, 8 |
| The account, at 15 s | 212, 196 | 13, 3 | 3, 0 | 0, 0 |
| Again for what a line lets go | 17, 59 | 4, 1 | | |
| With the guards against echoes, rain and thunder below | 35, 22 | 6, 1 | 3, 0 | 0, 0 |

With several saws at once and no map, 8 of 21 had no line, and now none. Of 47 lone saws it was 7, and is 4. Those have four to six hearers in two minutes.
Replaying 150 s of an uneven Fernmoor from nothing, the searches took 0.55 s of CPU time where they had taken 0.54, of 105 s in all, and wrote no line.

## What lost

| Option | Why |
|---|---|
| Each leftover report must be as loud as its shot's, within 5 dB | One gun's levels scatter by more, and a shot of four hearers was lost. A cluster's median is asked instead. |
| Any four arrays with one gap | Retriggers have that by chance, and gave 14 spare lines in 65 shots. With the tests of level and of evenness it is one or two. |
| Any leftover burst that is not on time for a located shot | Arrays that hear only an echo make one. They must now come after the tail, or before the shot. |
| Timing by the map, whatever the label | A saw's reports and thunder gave four false gunshots in twelve worlds. |
| Areas by place, for busy sites | The arrays that lose sounds often have no place. |
| A lower bar in rain | With no ties, the lost shots of a drizzle of 12 to 17 drops a second have log odds of 5 to 13, and ten days of rain reach 13. The bar stays. |

## Wrong guesses

- That the search was the weak part. Half of the losses had had a line, and lost it when a neighbouring shot was located.
- That reading stored reports again is like hearing them. The reading ends, and the silence after it made a busy site look calm.
- That a clock's step could not pass for a further shot. It does, once the copy has been merged, unless receipts are compared with the shot's own.
- That the events which list part of a backlog are all that explain it. A shot that was located on time lists none, so its late reports passed for a further shot.

## A second pass

| What went wrong | Cause | Remedy | Gain |
|---|---|---|---|
| A shot that only a backlog held got no line beside a located one. | The first search dropped it for its neighbour. The account then took its late receipts for a step of clocks. | `is_another_sound` judges it by its dated time and its ground. What keeps step with the neighbour's spot is still dropped. The line says `may_repeat`. | 6 of 6 scripted cases get a line, where none did. The neighbour's own late reports get none in 6 of 6. |
| One span was searched every 25 to 45 s. | Each epoch had a copy located and merged again, and each merge freed its reports. | A merged copy's reports are searched once. | 4 searches became 1. |
| Retriggers passed for a sure further shot. | Four of a dozen gaps with a sigma of 15% often agree to 20 ms, and half of their levels may be loud. | All the tails of about that gap are weighed, as a shot's and as retriggers. | On ten worlds, spare events fell from 11 to 7 in 212 shots, and most of the rest say `may_repeat`. |
| Drizzle hid shots. | The scan did not use elevations. Rain comes from all heights. | They are weighed against the noise's own, so they count for nothing beside a noise that is level. | Of 36 shots, those with no line fell from 8 to 4 with ties, and from 22 to 19 without. |
| A shot among several saws got no line, with no map. | Saws made over 300 detections in half a minute, so the account kept only the arrays that heard none. | A saw's detections no longer count toward that limit. | On the worlds that showed it, 2 of 108 shots had no line, and now none. On new ones it is 5 of 120 either way. |
| A busy site searched its stragglers. | Only the prompt detections of busy arrays were dropped. The search read the events of all their times, in the holder. | Their late ones are dropped too. | 3 s of a replay of 2,000 arrays. |

The other worlds also served for tuning. Leaving out every detection that is called a saw, while saws are seldom called shots, lost 7 of those 228 shots for 5, and was not kept.
 The first form of the test on tails used the chosen gap and a fixed window. Automatic fire has tails at one and two rounds' gaps, so it
lost 6 more of 520 rounds. The final form loses one more than before, and none more of 137 shots of deaf volleys, or of 95 of two guns.

## Rounds and second guns

On new seeds, one round of automatic fire in nine still had no line. One burst had left 320 reports over. The test for a further shot asks that most leftovers share one gap, and a burst's have many.

| Change | Rounds with no line, of 492: with ties | without |
|---|---|---|
| None | 51 | 34 |
| `bursts/rounds.py` finds the cadence, and compares the rounds that it spans with the number of lines. | 31 | 2 |
| One prompt report clears its array's clock. Half of a burst's leftovers had been dropped for their late receipts. Two arrays with spare rounds will do. | 14 | 2 |

Those were seeds 11 to 13. The last row was not kept: it changed what every volley leaves over, and gave a ghost in `test_mixed_volleys.py`.
Instead the cadence is sought before any report is dropped for its receipt. On seeds 2000 to 2003, of 697 rounds, those with no line fell from 79 and 18 to 14 and 1. As many were located, and no line was false or spare.

Any gaps are multiples of some period, so the first form counted rounds between the shots of a volley by hand. That gave 4 spare events in 118 shots. Most gaps must now be under 0.25 s, and there are none.
In the two traced worlds, several of the rounds that still count as lost were in bursts with as many lines as rounds. Those lines mix rounds, so the incident's count is right.

`bursts/second_gun.py` fits a place to the gaps between a located shot and its arrays' further reports, which needs no clocks. Of 40 scripted pairs on a new map, 2 had no second line, and now none.
It gained nothing on `bench.hard_shots`, where 2 of 93 shots of two guns have no line, as have 3 of 149 of deaf volleys. Keeping a lone late receipt gained nothing there either, and was dropped.
Those five shots left at most six reports each.

**Two histories with one input.** With a place and a time to choose, the gaps at three arrays fit a second gun whatever they are, and those at four or five often do.
So a faint second gun that shares so few arrays with the first gives the reports that the first one's echoes could give. A line for it would be a line for most shots that have echoes.

## What is left

- With no ties, drizzle of 10 to 17 drops a second still hides three shots in four. Their log odds are 2 to 13, and half an hour of the drizzle alone reached 10 to 12.
- With no map, about one shot in 45 beside saws gets no line. Four of the five had only four or five hearers.
- A rifle's cracks at arrays that its line lacks can get a spare event, which says `may_repeat` and wakes nobody. That was 2 of 91 shots.
- A second gun that is fainter, and fires within a second, leaves the same reports as echoes do: one late report at some arrays, from another side.
- Two guns 70 m and 0.1 s apart, among detectors whose long dead time is neither stated nor learned, give one line. The leftovers are within 0.1 s of its arrivals.
- A `delayed` event stands for all the rounds that were left over, so the count is a least one.
- On a site of over ten detections a second, nothing is sought beside a located shot.

## A third pass

| What went wrong | Cause | Remedy |
|---|---|---|
| With no ties, a shot got no line among over 40 located ones, kilometres away. Some were lost among fewer. | Only ties gave places, so every array was every other's neighbour. The limit of 40 only showed it. | `Places` takes distances from an untied map. The scan for shots in noise gains them too. |
| A shot that all 14 arrays of an island heard passed for thunder. | "It fills the site" held for any size of site. | That takes over 20 hearers. |
| A shot of four or five hearers got no line on a silent site with no places. | So few labels cannot rule out the start of a shower. | Twelve seconds of silence after it do. |
| Shots among saws got no line. | The saws' rate of wrong labels was judged from 18 s, and the bar was set for a drizzle. | The background's last minutes count too, and the bar is 1e-6. |
| Loud shots in noise got no line, at log odds of 30 to 80. | The first search took shot and noise together for thunder, and that vetoed the scan. | The veto is gone. The scan has its own tests for thunder. |
| Bursts that were found got no line. | The limit on alerts put them off. A second search, with less background, did not find them again. | They are kept until their turn. |

Each of these was tried alone, with the search alone and no places, on seeds 11 to 20. The figures are shots with no line.

| Change | Saws, of 119 | Pairs, of 224 | Thunder, of 120 | A drifting storm, of 120 |
|---|---|---|---|---|
| None | 4 | 4 | 45 | 38 |
| The longer background; with the lower bar | 2; 1 | 4 | 45 | 38 |
| Silence after few hearers | | 1 | | |
| No veto | 4 | 4 | 32 | 30 |

These are all the changes together on new seeds, 101 to 108 with no places and 101 to 106 with them. Each cell is before and after.

| Noise | No places, of about 96 | With places, of about 72 |
|---|---|---|
| Saws | 2, 2 | 10, 2 |
| Thin chorus | 20, 17 | 14, 1 |
| Drizzle | 57, 55 | 22, 18 |
| Thunder | 25, 21 | 16, 14 |
| A drifting storm | 19, 12 | 13, 7 |
| Motorbikes and a helicopter, of twice as many | 6, 6 | 8, 3 |
| Rain; a full chorus | 44, 44; 56, 56 | 30, 30; 18, 18 |

Both versions made two false lines, in one drifting storm. Places made the scan cost an untied site a fifth more at peak, and twice as much off it. So it now skips ground where known bangs have most of the detections.
The searches then took 0.18 to 0.24 s where they took 0.33 to 0.37, on 400 arrays for two minutes of peak.

| Option that lost | Why |
|---|---|
| A bar of 1e-3 on the start of a surge, at the last look | Four of six abrupt showers got a line. |
| Four sizes of shot in the scan with no places | It found 2 more of about 1,400 shots, and made a false line in a chorus. |
| Trying only the places that have four hearers near | Nearly all have, so it saved nothing. |

**Two histories with one input.** Where nothing places the arrays, a shot in drizzle is a dozen more reports of "shots" in two seconds, from any arrays and any sides.
The drizzle gives ten in that time, and can give those very reports. No rule can tell the two apart, and one that wrote a line would write many in each shower.
Four or five reports among a saw's wrong labels are the same: their chance was 1e-5 a try, which is about twice in a week of sawing.
