# A live page showed retracted shots for over a minute

- **Found by** an independent test of the clients (by a model).
- **How it showed.** Of 159 that were withdrawn, ten went every 5 s.
- **Cause.** Each needed its summary fetched again.
- **Fix.** A summary of one event goes with that event's next line. With over 20 others in doubt, the page loads again.
- **Test.** `tests/web/test_map_page_truth.py`: `test_retractions_of_loaded_incidents_need_no_further_call`.
