# A shot that could not be located got no line amid other noise

- **Found by:** The trials of [shots with no position](../shots-with-no-position.md).
- **Cause:** A burst had to stand out from all reports, and took the label of most of them. Beside a saw it was also taken for the saw's leftovers.
- **Fix:** Where a noise is already going on, `site/bursts/search.py` also counts the reports of shots alone. They must have grown far beyond chance, while other labels have not.
  Any burst must now have its label on half of all its reports, which ended one false alert in rain.
- **Result:** The search alone ran on four worlds of each kind, with about 22 shots moved into the spell. The shots with a line rose from 13 to 21 among saws, from 0 to 14 in a thin chorus,
  from 9 to 14 in drizzle, from 15 to 20 under a helicopter, from 18 to 22 beside motorbikes, and from 14 to 15 in thunder. No line of a shot was false.
- **Wrong guess:** That labels and timing would keep out thunder where arrays have no places. Two of twelve new storms got a false line, so there a shot may now reach only half the arrays.
- **Open:** Rain stayed at 16 of 21. Where a noise gives two "shots" a second, a dozen more come by chance about once a day, so counts alone cannot tell.
- **Tests:** `tests/site/test_lost_sounds.py`.
