# A proxy's 404 passed for a finished retraction

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** While a proxy answered 404 for an EarthRanger that was down, a retraction counted as delivered, and the
  ghost stayed.
- **Cause.** Any 404 was read as "no such event".
- **Fix.** Only a 404 in EarthRanger's own envelope is.
- **Test.** `tests/connectors/test_tools_end_right.py`: `test_a_proxy_s_404_is_not_taken_for_a_finished_retraction`.
