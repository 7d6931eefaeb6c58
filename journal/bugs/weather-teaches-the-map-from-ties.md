# Rain, birds, saws and thunder taught a map from ties nonsense

- **Found by:** Independent tests of a quiet site's answers (by a model).
- **How it showed:** After five minutes of rain, 1 of 16 later shots was located. A shower or a first saw had 38 to 56 of 56 honest ties set aside. After a storm, ellipses swelled from 20 to about 100 m.
- **Cause:** Any sound with good odds was learned from, and the odds rest on the laws that such sounds spoil. One trial was enough to call a survey slipped. The rate of strays took hours to fade.
- **Fix:** `tied/surroundings.py` and `chance.are_timers` judge a sound by the other reports of its time. A slip needs a second trial on fresh reports. The rate of strays is capped by that of the last minutes. See [learning-from-chance.md](../learning-from-chance.md).
- **Tests:** `tests/calibrate/test_tied_chance.py`
