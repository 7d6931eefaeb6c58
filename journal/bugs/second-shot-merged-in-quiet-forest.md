# In a quiet forest the fainter of two close shots was merged away

- **Found by** an independent test of field conditions (by a model).
- **How it showed.** Two guns 30 m apart, one faint, fire 0.7 to 1.8 s apart, once in 5.5 hours. Of 50 pairs, 7 and 5 real shots on two seeds were published and then merged into the other gun's.
- **Cause.** A rule for [a rifle's cracks and echoes](rifle-after-power-cut-stands-twice.md) merged events that share arrays, if clocks were vague and few arrays had two reports. A faint shot in a quiet forest looks the same.
- **Fix.** The rule is undone, so that bug is open again.
- **Test.** `test_a_faint_second_shot_is_no_copy_of_the_first_although_clocks_are_vague` in `tests/site/test_copies.py`.
