# A second look merged the shots of a volley, on a quiet site with slow detectors

- **Found by:** An independent test of quiet sites (by a model). Release 0.6.0 has it too.
- **How it showed:** With a dead time of 1 s, two right events of 15 reports were retracted hours later, and merged into a six-report event of the shot between them. Four worlds had 20 retractions, and lost 16 of 85 shots.
- **Cause:** No array had reported both of two shots, so they passed for copies by two groups of clocks. Only a learned dead time could excuse that, and after four volleys it still stood at 0.6 s.
- **Fix:** Where clocks follow receipts, events that are further apart than their errors allow stay apart. They are merged only if the receipts show a step, or the newer clocks bring them together.
  Those worlds now have two retractions. Both merge a right event of three reports into the shot beside it, which was not traced.
- **Open:** 9 of the 85 shots still get no event of their own, since the silence of the deaf arrays counts against the few that heard them. Reports that waited in a queue are judged as before.
- **Test:** `tests/site/test_deaf_volleys.py`.

**That fix is undone, and the bug is open.** A second independent test (by a model) put half of a quiet site's arrays behind a link that
is always 0.8 to 2 s slower. Their clocks take that delay in, so no receipt shows a step, and 10 to 100% of the shots stayed doubled in six
worlds of seven. One pair of events cannot tell the two cases apart. Several sounds that split into the same two groups could, which has
not been tried. The code is in commit b6234d1a.

## Asking the other sounds

A slower link holds up every sound alike. So `were_timed_apart` now measures the gap between the two groups of arrays in each kept sound that both heard, by their receipts alone.
Two events stay apart if their own reports came further apart than most of those sounds explain. These figures are from six worlds of each kind, with 42 arrays and plain physics.

| Worlds | Located: before | now | Merges: before | now | Twins: before | now |
|---|---|---|---|---|---|---|
| Volleys, and a dead time of 1 s | 155 of 177 | 159 | 7 | 0 | 0 | 0 |
| The eastern half is 0.8 to 2 s slower | 84 of 84 | 84 | 73 | 76 | 1 | 1 |
| A random half is | 84 of 84 | 84 | 145 | 143 | 0 | 1 |

The one new twin was not traced.

**Open:** Two shots are still merged if no kept sound was heard by two arrays of each. The other 18 shots never get an event, since the silence of the deaf arrays counts against them.

## A link that slowly turns slower

- **Found by** an independent test of quiet tied sites (by a model). It was a regression of the fix above.
- **How it showed.** Half of the links grew 1 s slower over eight hours, or swung daily by 1 to 1.5 s. In twelve worlds of about 19 shots, 29 shots stayed doubled, against 4 before that fix.
- **Cause.** A sound that the gap splits in two is not kept whole. So the kept sounds that both groups heard are those from when the gap was small, and the copies passed for two shots.
- **Tried first.** Asking whether the later event's arrays were the farther ones, or ringed the spot, did not part the two cases. In volleys of three, either event can have the near arrays.
- **Fix.** Two events stay apart only if most kept sounds show their arrays' links to be within 0.2 s of each other. Those worlds then have 9 doubled shots, 7 of them under the daily swing of 1.5 s.
- **Cost.** In twelve worlds of deaf volleys, 457 of 539 shots are located, against 459.
- **Test.** `test_copies_are_merged_if_their_links_had_begun_to_part`.

Most shots that get no position, or that a merge lets go, now raise their incident's count: see [the last account](../the-last-account.md).
