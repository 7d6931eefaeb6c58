# Thunder and helicopters were put on the ground (partly open)

- **Found by** the project's own runs of scenarios.
- **How it showed.** In release 0.4.0, 19 of 80 runs of `sky` had a line from the sky that missed, by up to kilometres. After
  [the rules for the sky](../sky.md), one in 30 did. On a hand-made site, one approach in 50 gave a line, and one locator in
  ten that started under a helicopter gave one that missed.
- **Cause.** Two reports of an aircraft and a stranger can fit a place on the ground. The guard against that counted the
  neighbours whose loose reports of the last 3 s were parallel to a member's. It ignored elevation, rays that meet nearer
  than a kilometre, and reports that other chance tracks held. It asked for four, however short a time had been heard.
- **Fix.** `locate/sources/aircraft.py` replaces both counts by the odds on a steady source along a member's ray, aloft or beyond the
  bang. A weak bang must beat them. These seeds were not tuned on:

  | | Lines before | Missed by over 500 m | Lines now | Missed by over 500 m |
  |---|---|---|---|---|
  | 600 approaches | 8 | 6 | 3 | 3 |
  | 400 starts under a helicopter | 227 | 24 | 5 | 5 |

  The counts also held back real sounds outside the site, whose rays are parallel too. That was why first-generator `mixed`
  31003 recalled 98.9%, against 99.4% in 0.4.0. It now recalls 99.3%. On its true map, 33 lost sounds fell to 18, and ghosts
  rose from 32 to 55. Both are as in 0.4.0.
- **Tried in vain.** A wait in a locator's first 2 s halved the misses at a start, but a saw's chance bangs then missed 8.8%
  of the time. Log odds of 11 against an unknown aircraft, which is about its true rarity, cured few far lines, since chance
  is reckoned at twice its rate. With 8, 5, 3 and 1, the 21 far misses of the tuning seeds fell to 16, 8, 7 and 3, and hardly a
  real sound was lost. At -1 many were. Asking 3 more of every young track left 1 and 0 far misses on other fresh seeds, and
  fewer ghosts, but took Fernmoor's p99 wait to 190 ms, where 150 is promised. So that is asked only after a hint, and the
  odds against are 2.
- **A second pass.** All five far misses in 600 starts were of three reports, in the locator's first second, before any hint could exist. Asking the young track's margin
  in the first 2 s left two, but a saw's first line then took 2.4 s. So it is asked only of reports labelled `other`.
  Widening a run along parallel rays, as is done for bangs, took the miss of approach 479 from 39 to 16 squared sigmas, where 6 hold. It was undone.
- **`sky` 61001** had one helicopter line at commit ba32e65b: a vague first line of five reports from two helicopters, 1.1 km out. It had gone by chance at 1f1cfd9f.
  Under a known aircraft, a vague first line now needs nine reports.
- **Left.** An aircraft's echoes and a stranger can still fit a bang, and one that comes into hearing can pass for a vehicle.
- **Test.** `tests/locate/test_sky.py`: `test_none_of_200_more_helicopters_gets_a_line_as_it_comes_into_hearing` and
  `test_a_locator_that_starts_under_a_helicopter_seldom_puts_it_far_off`. Expected to fail:
  `test_a_helicopter_that_comes_into_hearing_never_passes_for_a_vehicle` and
  `test_a_locator_that_starts_under_a_helicopter_never_puts_it_far_off`.

## Waiting for the aircraft to show itself

Both of those tests now pass, so the one that allowed four far misses is gone.

| Option | Result |
|---|---|
| Retract a run's first line if it is aloft and moving within 30 s | The line of approach 479 stood. |
| A run labelled `other` whose rays are parallel waits 8 s, not 3 s | Kept. That approach gets no line. A vehicle that comes from outside the site is published up to 5 s later. |
| A margin of 9 log odds, not 3, in a locator's first 2 s | One of the two far misses in 600 starts was left. |
| A weak bang labelled `other` then waits its 0.9 s in any case | Kept. |

Over arrays that cannot measure elevation, three new worlds of `sky` with 100 sources aloft still gave them four lines on the true map, and all four missed. Widening lines in a storm was not tried.
