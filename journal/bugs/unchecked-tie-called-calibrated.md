# An array was called calibrated at a wrong tie that no sound had checked (fixed)

- **Found by** our own benchmarks, on `forest`.
- **How it showed.** In each of ten worlds, one to three arrays with gross ties were `calibrated`, over 50 m out and outside their ellipses, for an hour to a week.
- **Cause.** A map from ties believed each tie until sounds refuted it, and a quiet forest has few sounds.
- **Fix.** `tied/checks.py` keeps such an array `unconfirmed` until sounds from four spots fit it, and its ellipse at over 120 m until seven do. It is used meanwhile.
  One of 12 fresh worlds still had an array wrong, for 3.5 hours: it was provisional, and 185 m out with an ellipse of 125 m. See [trusting-ties.md](../trusting-ties.md).
- **Second cause.** Spots were counted wherever they lay. Sounds from one side cannot tell a station that is too near from one that lags less, or one that is aside from one that is turned.
- **Second fix.** The fitting sightings must also place the station by themselves, with its lag and heading free: to a sigma of 17 m for `calibrated`, and of 7 m to lose the wide ellipse.
  In eight worlds with eight more blunders each, two arrays 187 and 303 m out had passed with four or five spots, for up to 41 hours. Their sigmas were 40 to 64 m, against a median of 10 m for right arrays with four spots.
  Asking for six spots would have caught those two, but it leaves many more right arrays waiting, and six spots can lie on one side too.
- **Third cause and fix.** That was not enough: 4 of 40 fresh weeks (seeds from 4000) had a wrong array, for 1 to 16 hours. Three had no tie, and sounds had drawn the fourth 100 m from its own.
  Four or five spots had chosen each place, and were then counted as its test. Such a station now needs six spots, and the same sigma.
- **Sounds beside such a tie.** Of the lines that used a survey's edge array whose tie was 60 or 150 m out, 6 of 217 missed, against 10 of 207 in 0.5.0.
  Four of the six were among the 28 with no directions and 150 m.
- **Test.** `test_no_array_is_called_calibrated_at_a_wrong_tie_that_sounds_have_yet_to_check` in `tests/site/test_wrong_ties.py`, and `tests/calibrate/test_untested_ties.py`.
- **Tried and left out.** Giving an unconfirmed array a sigma of 40 m, once most are confirmed, so that fixes rest on the others. Four worlds had a corner tie 100 m too far out, and three set it aside.
  Of 40 shots near it, none missed against 2, at 11.4 m against 11.3, and right ties paid nothing. That is too few to prove a gain, and that sigma is also what the map learns by and resumes from.
  From one side, such a tie gives the reports of a right one with a longer lag. The expected failure is the corner tie in `tests/calibrate/test_tied_mending.py`.
