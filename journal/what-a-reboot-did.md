# Weighing what a reboot did

**Problem.** Release 0.5.0 gave every rebooted array one doubt, of 20° on its heading. That is too little for arrays that are hung back facing any way, which located
0 of 60 shots. It is too much for arrays that nobody touched: loose bearings let a rifle's cracks and echoes make a second event, and let arrays that were carried off fit their old site by chance.

**Decision.** Keep two questions apart, and answer each with the evidence that bears on it (`calibrate/validate/reboots.py`, `bearings.py`).

- *Which way do they face?* Lone sounds are placed by times alone. Each bearing then adds its likelihood under "untouched", "rehung" and "any way".
- *Is the layout the old one?* Bearings that point anywhere cannot tell a turn from a move. Times can: a stand-in clock is equally wrong for all of an array's sounds, and a wrong place is not.
  One Gaussian likelihood over twelve sounds integrates out the sounds' places, the clocks and the changes of place, for 8 m against 25 and 60 m.

The answer is a `handling` in each placement, so it outlives a restart. The locator adds the doubt that goes with it, and the calibrator's own sigmas stay clean.

## Results

49 arrays, off for two hours, then 40 shots a minute apart, through the core and the calibrator. Three seeds each.

| What was done | Located, of 120 | Lines that miss | Longest wait |
|---|---|---|---|
| Nothing | 120 | 0 of 318 | 2 s |
| One in five turned any way | 120 | 0 of 345 | 3 s |
| All turned any way | 120 | 0 of 315 | 3 to 4 shots |
| All turned any way, and rehung 8 m off on each axis | 120 | 0 of 329 | 2 to 5 shots |
| Laid out elsewhere, 67 m off the old layout on each axis | 0, and `degraded` | no line | |

## Options, and what each gained

| Change | Gain |
|---|---|
| A first line needs 8 nats from its own bearings, as untouched or as rehung | Shots at the old site, by the locator alone: 37 of 6,000 became 0. At 5 nats it was 5. None of 600 shots after a power cut waits; 24 of 600 do after a rehanging by 15°. |
| That, and a doubt of only 5° once sounds say "untouched" | Rifle shots that stand twice after a power cut: 14 of 192 became 8. |
| Reports beside a larger sound's must fit closely, whatever else is known | 4 of 192. Of 107 real second shots, 0.7 to 1.8 s after a first, one is lost, as before. |
| Keeping the doubt through the next reboot | 2 of 192, and 4 of 288 where 0.5.0 has 22. The second look at a past boot had used rough clocks with no test at all. |
| A rough heading from two sightings, with the old tilt forgotten | The usual search for clocks works again: 41 to 46 of 49 turned arrays are `calibrated` after 40 shots. |

## What failed

- **Adding up each sound's gain in the layout's likelihood,** with a floor for chance sounds, and dropping any number of outliers. The floor kept the losses and not the gains
  small, so the sum drifted upward. One of three like layouts at 67 m, and all three at 30 m, were taken for the old site, and up to 35 of 89 lines missed.
  The likelihood of a window, taken afresh and with at most one report in eight as a stray, separates them:

  | Highest log odds for "in place", in eight worlds of 30 shots | 0 m | 8 m | 20 m | 30 m | 67 m |
  |---|---|---|---|---|---|
  | A window of 8 sounds | 30 to 36 | 18 to 24 | 2 to 12 | 0 to 10 | 0 to 6 |
  | **12 sounds** | 43 to 50 | 26 to 36 | 0 to 6 | 0 to 2 | 0 to 3 |
- **Sharp headings from the start after a short silence** was dropped on paper. A saw is located on bearings alone and has no test of its own, so a wrong guess would give confident wrong lines.
  The silence decides only whether the region is `unconfirmed`.

## What cannot be told

A layout that is repeated elsewhere within about 20 m, or a like one with the same headings, gives the reports of a site that stayed.

## A map from ties

It uses times alone whenever many arrays have rebooted, so it put 22 of 25 shots of a like layout at the old site, and 46 of 69 lines missed. `tied/absences.py` reuses the same
likelihoods and the locator's test, but only after most neighbours were silent for half an hour and three heartbeats, so that a round of batteries costs nothing. In one world of 16 shots
each, the like layout then got no located line. After a power cut, a rehanging by 15° and one facing any way all 16 were located, in the last case two of them late. 1 of 204 lines missed.
