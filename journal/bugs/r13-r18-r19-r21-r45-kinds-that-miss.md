# Over 5% of one kind's ellipses missed, and rain made ghosts

- **Found by** the project's own runs of scenarios.
- **How it showed.** In release 0.4.0: `mixed` (R13), birds in `dawn` (R18) and in `chorus` (R19), ghosts in `rain` 8003
  (R21), and one kind in the second generator's `quiet` 6111 (R45).
- **Cause.** Songs have blurred onsets, and a surge's reliabilities were tallied in another form than a sound's: see
  [songs](../songs.md) and [the weather](../weather.md).
- **Fix.** Those changes, measured again with ties. No limit of misses, ghosts or twins is broken on the second generator's
  `dawn` 2001 to 2005 and `mixed` 1001 to 1003, the first's `chorus` 2003 and `rain` 8003, or both generators' `mixed` 8001
  to 8005. The worst kind of `quiet` 6111 misses 2.8%. Nor is one broken on new seeds from 13001: five of `dawn`, six of
  `rain`, three of `mixed`, two of `quiet` and one of `chorus`. Four of those 16 runs of `mixed` fall short in
  [recall](r20-r40-faint-sounds-are-lost.md).
- **Test.** `tests/locate/test_songs.py` and `test_rain.py`.
