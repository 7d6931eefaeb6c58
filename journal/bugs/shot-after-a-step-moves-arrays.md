# One shot soon after a step of the clocks moved arrays by hundreds of metres

- **Found by:** An independent test that followed up earlier leads (by a model).
- **How it showed:** In the worst worlds, none of 84 later shots was located.
- **Cause:** Once the step was found, the shot's sightings were read by the new clocks, while the sound kept its old time. The fit moved arrays to absorb 18 s.
- **Fix:** A sighting keeps its lead if the new one differs by far more than its error. Sightings that 0.6.0 stored with such leads are dropped when an epoch is resumed. Without that, each restart bent the map anew, and gave it a wind of 16 m/s.
- **Tests:** `tests/calibrate/test_tied_chance.py`, and `tests/calibrate/test_tied_mending.py` on an epoch that 0.6.0 made
