# Heartbeats with whole seconds were taken for exact

- **Found by:** an independent test of quiet tied sites (by a model).
- **How it showed:** with `time(NULL)` in heartbeats, 15 of 141 shots stood twice, 10 missed and 2 had no line.
- **Cause:** the fraction that is cut off is a slow sawtooth of 1 s. It passed for drift and steps, and heartbeats outweighed the detections, whose times were exact.
- **Fix:** such a receipt only says that the lead is within a span of one second. All those of a run count as one, and they teach nothing of the radio's law. They still show larger steps.
- **Cost:** heartbeats that truly fall on whole seconds no longer sharpen their clocks, which then rest on detections.
- **Test:** `test_heartbeats_with_whole_seconds_are_not_taken_for_exact` in `tests/calibrate/test_tied_clocks.py`.
