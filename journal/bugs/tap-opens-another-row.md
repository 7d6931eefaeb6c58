# A tap opened another row than the one that was read

The list stood still only under a mouse. A finger gives no such warning, and 7 of 12 taps opened another incident.

Two ways were rejected. Ignoring taps just after the list has moved makes a busy list untappable. Holding the list for some seconds after a touch fails a ranger
who reads first and touches afterwards. So on a touch screen the rows never move by themselves: new ones wait behind a button, one that ends leaves a gap, and
every row has one height. The alarm's button over the map still shows each new incident at once.

Test: `test_a_row_stays_under_the_finger_while_others_come_and_go` in `tests/web/test_map_page_touch.py`.
