# Two guns 200 m apart were merged as copies of one sound

- **Found by** an independent test of field conditions (by a model), soon after 58ecfc8 began to merge copies. No release had it.
- **How it showed.** Two shots within 0.3 s, detectors that are deaf for 1 s after a report, three vague ties, and a backlog: 33 of 73 shots were retracted.
- **Cause.** `site/backfill/copies.py` added the published ellipses. Those were mostly the ties' error, which both events share. It did not look at the directions.
- **Fix.** The map's part is taken out of each ellipse first. And the azimuths must not favour two spots over the best single one between them by more
  than 5 in log odds. No shot of that case is now merged, nor any with guns 60 or 120 m apart.
- **Wrong guess.** That the map's part is always simply added. An event without directions has it widened too, so such an event gets only the 20 m of slack.
- **Cost.** Copies without directions that are over 20 m apart stay two events.
- **Tests.** `tests/site/test_copies.py`.
