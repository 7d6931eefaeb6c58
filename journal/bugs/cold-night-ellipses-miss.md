# After a silent night the air was taken to be as well known as the evening before

- **Found by** an independent test of field conditions (by a model).
- **How it showed.** The air cooled or warmed by 25 °C over eight silent hours. In four worlds 30 of the first 80 ellipses missed, by about 10 m.
  Release 0.4.0 did the same.
- **Cause.** A slow site's filter is made at its first sound after a busy spell or a restart. It took the air's variance as it was last measured, and
  the present as its time. So the speed of sound could hardly move, and the clocks took up the error.
- **Fix.** The air is aged to that moment first (`tracking/group.py`). The same worlds miss 2 of 80, with a median error of 2 to 3 m and semi-majors
  of 9 to 12 m, against 10 to 14 m. Every sound is located, as before. A wrong guess was that the air's variance grows too slowly: adding a trend of 2
  °C an hour changed nothing, with or without the fix.
- **Test.** `tests/calibrate/test_air_after_a_silence.py`.
