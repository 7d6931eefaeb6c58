# R4: a backlog that drained at its own pace passed for a second device

- **Found by:** Reasoning, when shared names were built.
- **How it showed:** An outage of 200 s drained at its own pace beside the live reports. The names were barred as shared, and
  their reports went unused for ten minutes more.
- **Cause:** Two counters that took turns and kept pace with the service's clock were two devices.
- **Fix:** When the live counter leaps, the gap is remembered. A report whose counter and time both lie in it is that backlog's.
- **Left as it is:** A name that is truly shared has no place until one device has had it alone for ten minutes. Its reports are
  stored. To use them would risk a wrong position. Two devices' reports count as repeats only if boot, counter and time all agree exactly.
- **Test:** `test_a_backlog_that_drains_at_its_own_pace_is_no_second_device` in `tests/calibrate/test_changes.py`.
