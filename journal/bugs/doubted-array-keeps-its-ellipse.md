# An array that may have moved kept its old ellipse

- **Found by** an independent test of the operator's page (by a model).
- **How it showed.** The API, CSV and GeoJSON gave the ellipse of a place that sounds had refuted.
- **Cause.** The page, the command and GPX each hid it by a list of reasons, but the line itself kept it.
- **Fix.** Live lines leave it out, and every reader goes by that. Stored epochs are unchanged.
- **Test.** `test_no_line_gives_an_ellipse_for_an_array_that_may_have_moved`, in `tests/web/test_map_page_operator.py`.
