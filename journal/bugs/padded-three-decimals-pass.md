# Ties that were cut to three decimals passed once they were padded

- **Found by** an independent test of files (by a model).
- **How it showed.** After a shapefile had printed them with 15 decimals, every ellipse missed, by a median of 71 m.
- **Cause.** A column was judged by how many digits it printed.
- **Fix.** It is judged by whether its values lie on a coarse grid of degrees or minutes, to within what reprinting
  moves them. A few finer rows no longer pass the rest.
- **Test.** `tests/formats/test_shared_errors.py`.
