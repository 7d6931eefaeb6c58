# Flat arrays' first shots passed for thunder

- **Found by:** An independent test of quiet sites (by a model). Release 0.6.0 did not do this.
- **How it showed:** Where arrays read the horizon 22° high, 11 of 12 first shots waited about 23 s for a position.
- **Cause:** A track on vague clocks was refused if its mean elevation was over 19°, whatever else spoke for it.
- **Fix:** The limit is 25° for a sound among the arrays that they agree is a shot, and 40° if they also surround it. Reports with no direction do not count.
- **Wrong guess:** With 40° for both, a clap from 28° up was published at the rim.
- **Test:** `tests/locate/test_coincidences.py`.
