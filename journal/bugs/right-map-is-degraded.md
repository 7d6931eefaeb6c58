# Sounds that the locator refused counted against a right map

- **Found by:** An independent test of quiet sites (by a model). Release 0.6.0 did not do this.
- **How it showed:** Two shots from 1.3 km beyond the rim left a settled site `degraded` for hours, and the next true shots kept ellipses of 700 m.
  Each also got a `delayed` line whose area lacked it. Two guns within 5 s degraded two new sites of eight, and one shot got no line.
- **Cause:** Every burst with no position was evidence against the map, even one that the map explains. The locator also took each of two guns for noise beyond the other's earshot.
- **Fix:** `site/bursts/origins.py` seeks the likeliest place for a burst on the whole plane, by the present map, and then a second place for what is left.
  A burst from afar counts for nothing. It got no line either, which was [a bug](shots-beyond-the-rim-get-no-line.md). Only one that fits nowhere widens other ellipses. In the locator, the reports of another plain shot are no noise.
  The search replaced the rule that a saw counts only where most arrays have headings.
- **Tests:** `tests/site/test_origins.py`, `tests/site/test_bangs_outside.py` and `tests/locate/test_two_guns.py`.

| Choice | Why the other way lost |
|---|---|
| Three bursts that fit inside the site, and are not located, still degrade it. They widen nothing. | Ignoring them would leave a region `healthy` that loses every shot to wrong noise laws, or to clocks so vague that anything fits. |
| A second source must be beyond the first one's earshot. | A step of half the clocks fits two sources at one place. |
| The line that clears a doubt is still wide. | Arrays that have each moved on by one spot fit a wrong place well, so one good fit is weak proof. |
