# A gateway that had turned slow, and then a power cut, doubled half the shots

- **Found by:** An independent test of field conditions (by a model).
- **How it showed:** Half of a quiet site's reports began to take 2 s longer. Twenty minutes later all arrays rebooted. Of the
  next 60 shots 30 stood twice, and 53 had an event over 1.5 s out.
- **Cause:** A clock that is read from receipts took the site's usual delay, so the slow half's were 2 s out. Each half located
  its own copy of every sound, and found true clocks from those copies. Beyond 4 s the search for a clock also missed the right
  one. And while the site's spread of delays was growing, a lone sound's receipts could make a few slow arrays seem to have
  stepped, if the others' lateness was just within the tolerance.
- **Fix:** Each array's last three delays by a sharp clock are kept (`clocks/receipts/radio_delay.py`). If they are alike and over 0.5 s from
  the usual, that lag is allowed for when a lost clock is read from receipts. It may have ended with the power cut, so a stand-in is
  unsure by half of it, and the search tries with it and without. No shot is now doubled or misdated with lags of 1, 2, 5 and
  15 s, whether the lag stays or ends. A lag needs three sounds to show.
- **Tried in vain:** Reading the lag from matched reports missed those that came too late to be matched. Reading it from the
  leads failed from 5 s, because the lag itself widens the tolerance that tells leads apart. Taking lags out before a lone
  sound is judged prompt made the arrays whose lags were not yet known seem to have stepped. Wider first hearings for a
  district changed nothing.
- **After a silence:** With two silent days in place of the power cut, site time moved by 1.4 to 1.7 s in 4 of 6 worlds. The check took the
  median delay of a few reports, and half were slow. Links that lag behind the faster quarter now have no say, a measure that no common
  step or drift can move. That left 0.2 s at most in 8 worlds. After 30 days 5 of 6 were still out, since vague clocks were read without
  their lags. Allowing for them had once made things worse, but only because site time moved too. All 6 are now within 0.16 s.
- **After a restart:** The lags were forgotten, and all clocks were found 1.1 s out. Each epoch now has a table of them.
- **Test:** `tests/calibrate/test_links.py`.
