# Shots between a reboot to a lower number and a step back were lost

- **Found by** `python -m bench.any_order`, seed 426.
- **How it showed.** All arrays rebooted, and stepped back 113 s only 13 s later. Two shots had no line at the end.
- **Cause.** A lower boot is believed only after 20 s, so nothing saw the step. The boot's first clock then dated the earlier reports 113 s after their receipts.
- **Fix.** If many arrays' first reports of a boot seem early alike, they came live, and each gets a clock from its receipt (`clocks/repair/lone_sounds.py`).
- **Test.** `test_no_shot_is_lost_between_a_reboot_to_a_lower_number_and_a_step_back` in `tests/calibrate/test_dating.py`.
