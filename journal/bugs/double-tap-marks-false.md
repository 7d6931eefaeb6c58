# A double tap marked a real gunshot false

The first tap on a row opened the incident, and the second landed on **False**, which lay under the same spot. That hid the shot from every ranger.

Moving the button would only have put something else there. Each view now takes no taps for 0.7 s after it appears. The style sheet does that with an animation
of `pointer-events`, so no timer can be late. A verdict can also be taken back.

Test: `test_the_second_tap_of_a_double_tap_on_a_row_gives_no_verdict` in `tests/web/test_map_page_touch.py`.
