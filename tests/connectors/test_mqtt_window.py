"""A broker with a small window is kept sending, so that its queue never fills."""

from itertools import product

import pytest

from soundfix.connectors.mqtt_window import Window

LOOK_S = 0.2


# A node that writes each window to its disk first cannot take 100 uplinks a second one at a time.
@pytest.mark.parametrize(("size", "per_s"), [(1, 0.1), (1, 3), *product([20, 32, 1000], [0.1, 3, 100])])
def test_a_full_window_is_opened_before_a_queue_of_a_thousand_fills(size, per_s):
    window, num_sent, num_acknowledged = Window(), 0, 0
    for look in range(round(3000 / per_s / LOOK_S)):
        num_published = int((now_s := look * LOOK_S) * per_s)
        while num_sent < min(num_published, num_acknowledged + size):
            window.note_message(now_s)
            num_sent += 1
        assert num_published - num_sent < 1000
        if num_sent > num_acknowledged:
            window.note_acknowledged(count := window.release(now_s))
            num_acknowledged += count
