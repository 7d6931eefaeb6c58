# A saw's next cut opened a second incident

- **Found by:** A test of saws that rest between cuts (by a model). Release 0.6.0 did not do this.
- **How it showed:** After 1 of 16 rests, with no fault, the same saw got a new incident, and so a second alert.
- **Cause:** The cut was announced as a burst just before it was located. A burst's line could join only the incident of another line with no position.
- **Fix:** A saw's burst joins the incident of a saw of the last two minutes, if most of its reports come from the same sides at the same arrays. That needs no map.
- **Test:** `tests/site/test_resting_saw.py`.
