# On a new site, saws, thunder, rain and birds were published as bangs

- **Found by:** Independent tests of quiet sites (by models), and `bench.quiet_conditions`.
- **How it showed:** A site's first saw was put 764 m out, with a semi-major of 121 m. Claps of thunder were put on the ground 2 to 5 km from their flashes, and rain and a chorus made ghosts.
- **Cause:** With no headings and clocks a tenth of a second vague, any noise that keeps many arrays reporting offers a dozen reports that fit some place. The odds take reports to be independent,
  at rates that lag behind the noise. A saw's equal timers also passed for the equal gaps of a volley.
- **Fix:** `locate/associate/coincidences.py` gives such a track no line if it is called a saw, goes on from the same directions, comes from above, or is heard while the arrays beyond its earshot report too.
  It is asked again when the track closes, so a line from a noise's first second is retracted. The saw gets a `delayed` line instead.
- **Wrong guess:** That this would do alone. It changed almost nothing while the calibrator still learned headings from the same noise, since the backfill then found the sounds again with bearings that agreed.
- **Cost:** Until its arrays have headings, a site locates few shots in heavy rain or birdsong.
- **Open:** A helicopter can still get a line that misses it. Rifles' cracks can still join a fix on vague clocks.
  On a first day, a clap from 7 km still got two events that missed it, and a chorus made two ghosts in the backfill, all labelled `other`. In one fair world a volley's three fixes were 43 m out, with semi-majors of 27 m, which was not traced.
- **Tests:** `tests/locate/test_coincidences.py` and `tests/site/test_quiet_conditions.py`.
