# Telling of a shot that nothing can locate

## The problem

Until a site had a map, a shot got no line, no incident and no alert: 0 of 72 in twelve days of one trial. `delayed` lines existed
only for pairs of reports in a degraded region, and the locator made those, so they needed places and clocks.

## The design

The leader looks for bursts in the receipts alone (`site/bursts/`), and writes a `delayed` line that holds the burst's reports
(`site/feed/announcer.py`). The arbiter knows an event by its reports, so a later location becomes that event's next revision with no
new mechanism, and a new leader does not tell of it twice.

| Choice | Why |
|---|---|
| A test of significance, not a count of hearers | 1,200 strays a day put three arrays within 4 s about twice a day, and on 800 arrays four do so a thousand times a day. No fixed count suits both. The same test silences rain and a busy cold start. |
| Each report's time is its receipt less its lag behind its array's quickest | A slow radio spreads one shot's receipts over 6 s, and a backlog bunches unrelated strays. |
| Reports held over 10 s are left out | The arbiter looks for a report's owner within 20 s of its receipt and of its time. A line dated by a backlog's clocks could be at neither if they had stepped, and the report would be in two events. |
| The line stands for good | A retraction reads as "false alarm", and the shot was real. It once stood for only a week: see [the bug](bugs/real-shot-is-called-false.md). |

## Trials

These are with the calibrator switched off, so that every shot needs such a line. Shots count if four arrays heard them.

| Rule | Shots with no line | False lines |
|---|---|---|
| Strays may make a burst once in 200 days | 0 of 952, both generators | 1 in 168 days, from trees that creak together in wind |
| Once in 1,000 days (kept) | 1 of 1,722 | 0 in 308 days |
| The same under a thunderstorm, 6 seeds of 2,000 s from each generator | | 52 and 51 lines of thunder or aircraft |
| No line for a steep burst, or one of 45 hearers of which a fifth come late | 0 of 814 on 60 arrays, but 26 of 271 on 800 | 5 and 0 |
| The same, asking for half to come late unless the whole site hears (kept) | 0 of 494 on 800 arrays | 5 on the first generator |

The rough area held the shot in all of 893 lines on 60 arrays, and in 343 of 354 on 400 and 800.

## Wrong guesses

- That receipts were enough. Six late reports of a shot that was already located, from arrays never heard before, made a second
  line 90 s late. A report that the calibration reads as late is now left out too.
- That a burst needed no knowledge of the map. On a calibrated site the locator rightly withholds thunder, and a burst then
  announced it. Where eight hearers are well calibrated, the locator's silence now stands.
- That thunder could be told by the number of hearers. A volley of six shots reaches as many, a few more with each shot.
- That 20 strays a day was a safe first guess. An independent world (by a model) with 500 made three false lines in its first
  13 minutes, and a core that had just restarted made one on a live site. The first guess is now the site's own mean, taken high.

## Bursts as the witness against a wrong map

The second wrong guess above was itself wrong. A map that claims to be sharp may not be, and the locator's silence then hid most shots
for days: [wrong-map-loses-shots-in-silence.md](bugs/wrong-map-loses-shots-in-silence.md). So the search must tell thunder and the start of
rain from a shot by itself. These figures are from the search alone, on 12 worlds of each condition of `bench.quiet_conditions`, which also served to choose the limits.

| Condition | Worlds with a false line, before | After |
|---|---|---|
| Light rain that starts abruptly; a thin dawn chorus | 2; 2 | 0; 0 |
| A storm that drifts in; thunder over flat arrays; a helicopter | 3; 7; 4 | 0; 0; 0 |
| Shots with no line, of 262, over a usual radio and a slow one; saws, of 15 | 0; 0; 0 | 0; 0; 0 |

Over the slow radio, 5 of those shots now wait for over 10 s, and so do 2 of the saws.

| Choice | What lost |
|---|---|
| A burst must be unlike a surge that has just begun, by the product of three chances: of being so brief, so close together, and so alike in its labels. | Waiting 17 s for the rate after it would delay every line, and would take a saw for its own background. |
| Labels are weighed by a beta-binomial law, since a new surge has its own unknown share of each. | Under the strays' share, a long shower with 60% of "gunshot" is overwhelming evidence. |
| Scattered hearers whose labels agree poorly are thunder. | "Scattered and late" lost two saws that began together, and passed 14 claps from overhead, which reach all arrays at once. |
| Detections that are dismissed as no shot still count as noise. | They were marked as claimed, so the rain before them seemed to have ended, and was announced. |
| A region is judged by the arrays of each lost sound, until those have located another. | "Two of the last five bursts" was not built: a sound half of a region would keep clearing a wrecked half. |
| A late burst is dated by the calibration if that agrees with its arrays' deliveries, and else at its receipt. | Dating it by its deliveries alone could put a report in two events once a stepped clock is corrected. |

On healthy worlds, rifles included, at most 5 arrays disputed a line, against 12 or more that agreed. On wrong maps it was up to 23 against 6.

## What is left

A low helicopter or a motorbike that detectors call a saw can still bring an alert. A shot that cannot be located is missed in
[a noise that is often called shots](bugs/noise-hides-an-unplaced-shot.md). [The last account](the-last-account.md) looks at what these searches leave. A shift of the whole map leaves no burst unexplained.
