# An open shot stayed on the page after it was retracted

- **Found by** an independent test of the clients (by a model).
- **How it showed.** The phone had no signal while the shot was retracted. The page then read history afresh, said Live, and
  kept the shot.
- **Cause.** The open incident was carried over with its lines, and the new feed began after their retraction. A retracted
  summary left lines alone.
- **Fix.** Lines that are carried over stand only until a summary comes.
- **Test.** `tests/web/test_map_page_truth.py`:
  `test_an_open_incident_goes_though_its_retraction_was_never_on_the_page_s_feed`.
