# One device under two names counted as two witnesses

- **Found by:** An independent test of faults in the field (by a model).
- **How it showed:** With one array in ten delivered under two names, 15 to 20% of events were placed from two devices,
  and 1.3 to 2.8% were ghosts.
- **Cause:** Nothing compared the reports of different names.
- **Fix:** Two names that send three identical reports are one device. One is kept, and the other is `second_name` until
  it goes on alone. No event rests on two devices, and ghosts are at most 0.1%. The flag is a field of its own, since an
  older node would fail on a reason that it does not know. Reports with no direction are not compared: two arrays with
  true clocks can send the same one.
- **Test:** `tests/calibrate/test_aliases.py`.
