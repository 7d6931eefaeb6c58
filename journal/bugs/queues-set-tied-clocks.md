# A queue that drained gave a map from ties clocks that were hours out

- **Found by:** An independent test of a quiet site's answers (by a model).
- **How it showed:** A site that began with a backlog dated shots up to 4,274 s wrong. A reboot during an outage crashed the calibrator, or lost the later shots.
- **Cause:** A boot's first clock rested on its fastest receipt, however late that was, and the radio's law was learned from the queue.
- **Fix:** `tied/backlogs.py` keeps receipts that are over a minute late out of the law. A run that rests on a queue has no clock until two receipts 15 s apart agree. That costs up to one heartbeat's wait after the queue has drained.
- **Tests:** `tests/calibrate/test_tied_chance.py`
