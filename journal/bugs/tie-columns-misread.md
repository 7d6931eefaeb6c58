# Offsets in a heading, and hemispheres with no heading, were misread

- **Found by** an independent test of files of ties (by a model).
- **How it showed.** Times under `Time (UTC−3)` were stored as UTC. `°S` in a column with no heading was dropped, and not named.
  A column of serial numbers, `S/N`, got the file refused.
- **Cause.** Each rule knew only the spellings that had been reported.
- **Fix.** A heading with any digit in it does not mean UTC. Marks round a hemisphere do not count, `S/N` counts only where it holds
  one, and every column that holds something and is ignored is named, with or without a heading.
- **Tests.** The last four in `tests/formats/test_tie_file.py`.
