# Made-up names kept a small site from ever making a map

- **Found by** an independent test of made-up names (by a model).
- **How it showed.** A token brought 4,200 names, and was revoked. None of 25 true arrays was calibrated after 461 s, where 77 s is usual.
- **Cause.** The roster never shrinks, so the whole site's calibrator had stopped for good. And a district is founded only by 200 arrays,
  or by an island, which the main body never is.
- **Fix.** While the names that count are few enough for one calibrator, the plan is one district with all of them. Making the site whole
  again lost: its calibrator would need a row for every false name, and stored epochs never go back from districts. Counting only arrays
  that sounds link lost too, since a token can invent sounds as well.
- **Left.** Until the token is revoked, or its names lapse after a day, a site with no map makes none.
- **Test.** The last one in `tests/districts/test_false_names.py`.
