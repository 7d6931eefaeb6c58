# A phone never heard that its position had become doubtful

- **Found by** a reading of the code (by a model).
- **How it showed.** An ellipse of 20 m could grow to 700 m, or gain a warning, with no message. Maps missed a new warning too.
- **Cause.** Only a move out of the ellipse, or another status or kind, counted as misleading.
- **Fix.** So now do a much wider ellipse, a time over a minute away, and a new warning. Titles and this test read one list of warnings.
- **Test.** `test_a_phone_hears_of_a_much_wider_ellipse_a_new_warning_or_another_time` and `test_a_map_hears_of_a_warning_and_of_its_end`.
