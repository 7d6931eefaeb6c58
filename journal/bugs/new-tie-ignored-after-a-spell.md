# A moved array's new tie was ignored after a busy spell

- **Found by:** An independent test (by a model).
- **How it showed:** The sounds stopped, an array was moved 200 m with a reboot, and its new tie was entered. The tie was set aside, and the array kept its old place for 15 minutes or more.
- **Cause:** The map from sounds holds such a tie back until sounds have placed the array. The estimator takes a tie at once, but got the map back only after 20 quiet minutes.
- **Fix:** While such a tie waits, one quiet minute hands the map back.
- **Left:** The map is not handed back while its frame is `unconfirmed`, or if under three quarters of its arrays have ties in use. The tie then still waits for sounds.
- **Test:** `tests/calibrate/estimator/test_changed_ties.py::test_a_moved_array_s_new_tie_acts_soon_after_a_busy_spell`.
