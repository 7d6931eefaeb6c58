# A gateway that had turned slow, and then a power cut, doubled half the shots

- **Found by:** An independent test of field conditions (by a model).
- **How it showed:** Half of a quiet site's reports began to take 2 s longer. Twenty minutes later all arrays rebooted. Of the
  next 60 shots 30 stood twice, and 53 had an event over 1.5 s out.
- **Cause:** A clock that is read from receipts took the site's usual delay, so the slow half's were 2 s out. Each half located
  its own copy of every sound, and found true clocks from those copies. Beyond 4 s the search for a clock also missed the right
  one. And while the site's spread of delays was growing, a lone sound's receipts could make a few slow arrays seem to have
  stepped, if the others' lateness was just within the tolerance.
- **Fix:** Each array's last three delays by a sharp clock are kept (`state/links.py`). If they are alike and over 0.5 s from
  the usual, that lag is allowed for when a lost clock is read from receipts. It may have ended with the power cut, so a stand-in is
  unsure by half of it, and the search tries with it and without. No shot is now doubled or misdated with lags of 1, 2, 5 and
  15 s, whether the lag stays or ends. A lag is not kept through a restart of the service, and needs three sounds to show.
- **Tried in vain:** Reading the lag from matched reports missed those that came too late to be matched. Reading it from the
  leads failed from 5 s, because the lag itself widens the tolerance that tells leads apart. Taking lags out before a lone
  sound is judged prompt made the arrays whose lags were not yet known seem to have stepped. Wider first hearings for a
  district changed nothing.
- **Still open:** With two silent days in place of the power cut, 2 of 4 worlds have 8 and 18 of the next 60 shots twice (with no lags known, 3 of 8 have 18 to 31). Site
  time is set by the median array's heartbeats, so it can move by the lag, and the clocks that have grown vague are then read
  from receipts. Allowing for the lags in that reading made it 6 of 8, and was taken out. Allowing for them in site time was not
  tried: a step of all the clocks passes for a lag too.
- **Test:** `tests/calibrate/test_links.py`, where the silence is expected to fail.
