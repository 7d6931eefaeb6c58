# Hemisphere letters in columns of their own were dropped

- **Found by** an independent test of the operator's tools (by a model).
- **How it showed.** Ties in Peru, with `S` and `W` under `lat_dir` and `lon_dir`, were stored in the Arabian Sea. Columns of times and accuracies were dropped unseen too.
- **Cause.** The reader knew a few headings, and passed over any other in silence.
- **Fix.** It knows the usual headings of hemispheres and times, and takes letters under a blank heading after their angle. Any other column that holds only hemispheres, beside angles with no sign, is refused. Guessing there lost, since a column that says which way an array faces looks the same. Every answer names the columns that were ignored.
- **Test.** `tests/formats/test_files_as_saved.py`.
