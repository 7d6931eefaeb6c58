# Four arrays that moved together widened every ellipse of a site

- **Found by** an independent test of the quiet forest (by a model). It came with the [cover of strained ties](offset-ties-are-confirmed.md), and was never released.
- **How it showed.** Four of 56 arrays were rehung 60 m north, or five adjoining ties were 120 m out. Those arrays were rightly placed anew, and fixes were 2 to 3 m out.
  But every ellipse stayed at 101 or 197 m, and the region stayed `unconfirmed`.
- **Cause.** Any four neighbours with a like strain counted as a second survey, however many ties outvoted them, and even if sounds had shown that they had moved.
- **Fix.** In `tied/strain.py`, those that share a strain must be six, and a fifth of the tested arrays round them. Moved arrays count only where most have moved.
- **Result.** Those two worlds end with ellipses of 10 and 11 m, and stay healthy. Where 21 of 56 ties are 98 m out, 5 of 40 miss against 6, at the same size.
- **Test.** `test_a_few_adjoining_ties_that_share_an_offset_are_outvoted`, in `tests/calibrate/test_strained_ties.py`.
