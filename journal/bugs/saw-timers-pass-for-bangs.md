# On a young map, a saw was published as bangs outside their ellipses

- **Found by:** An independent test of quiet sites (by a model).
- **How it showed:** On a tied map that had heard a few shots, `chainsaw` events of three to six reports stood 100 to 440 m from the saw.
- **Cause:** Once two thirds of a track's arrays have headings, its times are trusted. Each array reports a saw by its own timer, so those times say nothing, and yet they moved the fix and narrowed its ellipse.
- **Fix:** On a quiet site, `allow_for_timers` in `locate/associate/coincidences.py` adds to a saw's bang the covariance that its bearings alone leave.
- **Gain:** On 16 fresh worlds of the finder's generator, the saws' final lines that miss fell from 33 of 626 to 25, and the same 118 of 128 saws are located.
  In the four cases, the lines that are over 1.3 ellipses off fell from 6 of 63 to 4. Other fixes had already brought them down from the finder's 15 of 89.
- **Cost:** The geometric mean of the saws' semi-majors grew by 2%. A saw whose reports do share an onset is widened too.
- **Tried in vain:** A veto on every saw's bang on a quiet site. No line missed, but none of the four saws had a position. On 18 fresh worlds three more saws lost theirs, and one lost its only line.
- **Open:** In the worst case, 4 of 11 lines are still 430 m off, with semi-majors of 140 to 400 m. Two of their arrays would have to be 80° and 110° wrong.
  So those arrays' learned headings are probably wrong, which was not traced.
- **Tests:** `test_a_saw_whose_timers_fit_a_bang_has_the_ellipse_of_its_bearings` in `tests/locate/test_coincidences.py`. `tests/site/test_saws_on_a_young_map.py` is the expected failure.
- **Since traced:** That guess was wrong. Two headings were right to 8°, but both arrays stood in line with the saw, so its timers chose the range. The map learned from that fix, whose sigma was 394 m, and turned three more arrays to suit.
  A vague sound that is no shot now teaches nothing (`are_guesses` in `tied/lessons.py`), and the test passes. Refusing vague shots in a surge too cost a real shot its lesson, and did not keep thunder out.
