# A second tap on Take back ended another ranger's Confirmed

- **Found by** an independent test of the map (by a model).
- **How it showed.** On a slow link, two taps a second apart left the verdict `seen`.
- **Cause.** A take-back meant whichever verdict was in force when it arrived, and the button stayed active while one
  was on its way.
- **Fix.** The page sends the verdict's time as `ends`, so a repeat ends nothing more. A bare `take_back` works as
  before. Naming was not enough on a fast link, where the button already names the other verdict by the second tap, so
  it also rests for 3 s.
- **Test.** `tests/web/test_take_back.py`, and `tests/web/test_map_page_poor_links.py`, on a phone over HTTPS.
