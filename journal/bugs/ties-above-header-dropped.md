# Ties above the header were dropped without a word

- **Found by** an independent test of the clients (by a model).
- **How it showed.** A file that was sorted with its header lost four ties of six.
- **Cause.** Anything above the header passed for a title.
- **Fix.** A line there with two bare numbers under `lat` and `lon` refuses the file.
- **Test.** `tests/web/test_reads_agree.py`: `test_a_sorted_file_or_a_gpx_file_of_ties_is_refused_with_the_cause`.
