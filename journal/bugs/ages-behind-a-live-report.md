# Ages were lost on reports that were stored after a live one

- **Found by:** an independent test of the connectors (by a model).
- **How it showed:** a node was paused for 100 s while its tied arrays rebooted. Every uplink had a true stamp, yet all 11 events were dated 54 to 64 s early.
- **Cause:** the map from sounds needs receipts that never fall, so an age took its report back only as far as the one stored before it. The map from ties got the same reports. It learned the rest of the wait as the radio's delay, and gave no clock to a boot that was heard only in the queue.
- **Fix:** what is left of a believed age is passed on, and the map from ties takes it off. A run that has been heard live since does without its held receipts.
- **Test:** `tests/connectors/test_held_uplinks_after_live_ones.py`.
