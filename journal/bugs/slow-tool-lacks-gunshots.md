# A slow webhook was not sent two gunshots in five, and nothing said so

- **Found by:** An independent test of the limits (by a model).
- **How it showed:** A webhook that answered after 0.3 s lacked 251 of 593 gunshots a minute later, at 21 new incidents
  a second. No problem was listed.
- **Cause:** Half of a tool's 8 calls were kept for any update, and new gunshots had only 4 more. Only a failed call
  made a problem. The share was also rounded down, so corrections had none while calls came free one at a time.
- **Fix:** The share is for corrections and retractions, and goes by turns. Gunshots go before updates, and have 32
  calls of their own to a web server. An alert that has been due for 30 s is a problem, and its wait is a metric with a
  rule.
- **Test:** `tests/connectors/test_falling_behind.py`.
