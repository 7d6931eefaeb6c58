# `Client.send` never stored a backlog over a thin link

- **Found by:** An independent test of the API and its clients (by a model).
- **How it showed:** At 256 kbit/s it filled the link with the same 2,000 reports for as long as it was watched.
- **Cause:** A call had 5 s, its upload included.
- **Fix:** While a node has not answered, a call has 1 s more for each 16 kB of its body. This holds for every call, so
  also for a large file of ties.
- **Test:** `test_a_body_is_given_the_time_that_a_thin_link_needs` in `tests/web/test_client_on_slow_links.py`.
