# A dog that barked at a shot got it retracted, and kept a new site from learning

- **Found by:** An independent test of quiet sites (by a model). Release 0.6.0 did not have it.
- **How it showed:** 5 of 23 right lines were retracted after 2 s, and the median semi-major stayed at 114 m. With a dog that was barking already, 8 of 10 shots got no position.
- **Causes:** Four rules took any nearby report to be of the shot's own source.
  1. Barks from the same direction made the shot pass for a noise that goes on.
  2. They passed for other shots of a volley, whose gaps then disagreed.
  3. A shot just after a bark passed for that bark's echo.
  4. The calibrator took barks for thunder, since fewer arrays heard them than had woken, and the shot for another clap.
- **Fix:** A report counts against a shot only if it could be of the same source. Reports that differ in label, and by 20 dB, are no volley. A noise does not show that a shot among the arrays goes on, unless a quarter of its reports are like the shot's.
  Such a shot with five reports is no echo of a sound with another label. The calibrator believes a shot whose labels the noise about it would give less than once in 100,000 times.
- **Result:** In the five worlds that showed it, all 48 shots are located and none is retracted. That median is 21 m.
- **Options that lost:** Believing only shots with over eight reports left medians of 69 m for faint guns and 30 m for loud ones, against 42 m and 12 m.
  Leaving other labels out of the test for mixed shots let a clap of thunder raise an alert, in one storm of seven. Ignoring any report that differs by 20 dB made a second event of retriggers.
- **Open:** With no levels, barks can still widen the ellipse.
- **Wrong guess:** That the third cause was the law of levels, which barks had set to 52 dB. The trace showed the odds falling only as the bark's track grew.
- **Tests:** `tests/locate/test_barking.py` and `tests/calibrate/test_barking.py`.
