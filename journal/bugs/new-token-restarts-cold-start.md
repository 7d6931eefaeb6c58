# A new token in a cold start threw away all that the calibrator had heard

- **Found by** an independent test of the operator's tools (by a model). Release 0.4.0 has it too.
- **How it showed.** A quiet site's gateway had its token revoked after 220 s of reports, and sent 160 s more with a new one 15 s later.
  No array was calibrated. With the revocation after the new token's reports, 40 of 60 were.
- **Cause.** Revocation made the unplaced arrays absent, so the calibrator was restarted without their reports. Nothing read those when
  the arrays came back. So it was after any restart while arrays were absent, however few and for whatever cause.
  Restarts were also called for by the count of all absent names, even of those that had never reached the calibrator.
- **Fix.** The calibrator now says when another would do better (`cluster/roles/absentees.py`): when 50 of its own names are absent, or when an
  array is back without a place, and it passed over three or more of its sounds that another would read. After a restart for such a return
  the next waits 15 s, and then twice as long each time. Sixty names that return over three minutes cost at most five restarts.
- **Test.** `tests/cluster/test_absentees.py`.

Arrays calibrated from those two parts of `quiet`, replayed over a real archive:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| No revocation | 40 | 30 | 13 | 34 | 37 | 51 | 39 | 54 | 45 |
| Before | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| After | 12 | 31 | 13 | 34 | 37 | 51 | 39 | 54 | 45 |

Seed 1 is the reported case. Any calibrator that reads its two parts at once places 12, and we did not find out why.

## Tried, and left out

Once the map is six hours old, any restart reads only ten minutes, or 20 reports an array. So arrays that are being added then
still lose what they said earlier, and are placed by later sounds. We had these restarts read six hours. Of 25 new arrays with an hour-old walk,
only one was placed, and one of ten runs of `churn` and `quiet` gained a false step of a clock, which none had with the short reading.

## A lead that was no bug

The same test saw a map, but no event, 60 s after the last report. It looked as soon as the map was there. A first map from so few reports is not
tried until 75 s after the first was received. In three runs with no further report, 98, 43 and 50 events were located within 10 s of the map.
A restart added none to the first two, and five to the third.
