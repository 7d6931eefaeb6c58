# An array that may have moved kept its old ellipse

- **Found by** an independent test of the operator's page (by a model).
- **How it showed.** The API, CSV and GeoJSON gave the ellipse of a place that sounds had refuted.
- **Cause.** The page, the command and GPX each hid it by a list of reasons, but the line itself kept it.
- **Fix.** Live lines leave it out, and every reader goes by that. Stored epochs are unchanged.
- **Test.** `test_no_line_gives_an_ellipse_for_an_array_that_may_have_moved`, in `tests/web/test_map_page_operator.py`.

## Two more ways to keep it

- **Found by** an independent test of that fix (by a model).
- **How it showed.** A rebooted array with the refusal `no_match` was listed "within 7 m", and was 244 m out. One that had been carried 3 km lost its reason `misses_sounds`, and so regained its ellipse, when it turned `silent`.
- **Cause.** The list of reasons left out `rebooted`. And `misses_sounds` was read from the state `unconfirmed`, which `silent` replaces.
- **Fix.** A rebooted array has no ellipse once it is `suspect`, or its reports have fitted no clock at its place. An array that misses sounds while it still sends gets the refusal `unheard` in the epoch,
  and keeps its reason by that, through a restart too. One that only stopped sending keeps its ellipse, since its silence explains its misses.
- **Limit.** An array that is moved, and dies before sounds have shown that, looks like any dead one.
- **Tests.** `test_a_rebooted_array_has_no_ellipse_once_its_reports_do_not_fit_its_place`, and the test of a silent array in `tests/calibrate/test_confirmation.py`.
