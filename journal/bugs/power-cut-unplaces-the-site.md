# After a power cut, late first heartbeats cost a quiet site its places

- **Found by:** An independent test of quiet forests (by a model).
- **How it showed:** The service came up 12 s after its arrays, so their first heartbeats waited. Shots then had no position for a quarter of an hour.
  In 7 worlds of 13, about 60 of 64 unmoved arrays lost their places, and two sites had located nothing two hours later.
- **Cause:** Three things. Clocks were fitted only every 15 minutes, even one that rested on a single receipt. The misdated bursts kept their wrong times,
  and a shuffle that left one array placed "explained" all of its placed hearers. Bursts were then sought only among placed arrays, so nothing could bring the others back.
- **Fix:** Receipts that beat three young clocks' lines call for a fit and an epoch. Bursts are dated again at each trial, a layout must time at least five hearers, and arrays
  with no place are sought at their ties. See [innocent readings](../innocent-readings.md).
- **Test:** In `tests/calibrate/estimator/test_innocent_readings.py`, the two tests of a power cut, and the one in which arrays return to their ties.
