# A thin chorus taught a new map false headings

- **Found by:** `bench.quiet_conditions`, condition `thin-chorus`, seed 3200. Seed 3201 learned from two such sounds as well.
- **How it showed:** A ghost of 14 reports from 11 birds, whose bearings agreed. A later shot was put 322 m out, outside its ellipse.
- **Cause:** `calibrate/tied/surroundings.py` asks whether a sound may be chance only in a surge, where unexplained reports outnumber explained ones.
  Chance sounds explained half of the chorus, so it sometimes passed for a busy site. Headings were learned from one, and a second look then found it again with those headings.
- **Fix:** A sound that is not a shot is tested for chance once the unexplained reports are a third of the explained ones.
- **Result:** With the fix of [a noise's first seconds](first-shower-makes-a-ghost.md), seeds 3200 to 3203 have no ghost, where they had three.
- **Test:** `test_no_heading_is_learned_from_birds_that_sing_together_by_chance`.
