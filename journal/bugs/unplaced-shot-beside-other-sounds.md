# Startled birds, or a located gun, hid a shot that could not be located

- **Found by** an independent test of quiet sites (by a model).
- **How it showed.** With no map, 21 of 23 shots that startled birds got no line. On a half-tied site, 13 of 15 guns among the untied arrays got none if they fired 1 to 4 s after a located shot.
- **Cause.** A burst's label was judged by all the reports that followed it. And only arrays with clocks could show that a located shot's leftovers were a second sound.
- **Fix.** If the arrays' first reports are called shots far more often than their later ones, the later ones with other labels are left out.
  Five arrays off the map make a second sound if their reports came clearly before or after those of the located one.
- **Result.** The first script loses 0 of 14 shots, and the second 1 of 30 on each of two seeds.
- **Open.** A gun off the map that fires within about a second of a located one passes for its far hearers. If five arrays off the map have a link that is over a second slower, a located shot may also get a `delayed` line.
- **Tests.** `tests/site/test_lost_sounds.py`.
