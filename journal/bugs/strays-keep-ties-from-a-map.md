# Strays kept a tied site from getting any map

- **Found by:** Two independent tests of plain use (by models).
- **How it showed:** With three strays a minute at each array, or one array that chattered, ties that came over two minutes after the first report gave no map.
- **Cause:** The site counted as busy, and waited for a map from sounds, which strays cannot give.
- **Fix:** A site with no map starts from its ties once its cold start should be over, however busy it is. It is busy only if a quarter of its arrays report sounds.
- **Tests:** `tests/calibrate/test_tied_chance.py`
