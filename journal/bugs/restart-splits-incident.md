# A restart split a resting saw's incident

- **Found by:** An independent test of the core (by a model).
- **How it showed:** The saw's next cut opened a second incident.
- **Cause:** A new core knew only the events within 20 s of a sound, and a saw may rest for 120 s. A backlog had the
  same fault, and its newest event was named first.
- **Fix:** The incidents of 120 s either side are read from history, 2,000 events a second at most. The backfill offers
  a known saw's events oldest first.
- **Test:** `test_a_saw_that_has_rested_keeps_its_incident` in `tests/site/test_past.py`.
