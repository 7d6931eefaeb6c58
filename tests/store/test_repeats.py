"""What a node remembers of each array's last reports, against a plain list of them."""

import numpy as np
import pytest

from soundfix.model.report import REPORT
from soundfix.store.reports.repeats import NEW, REPEAT, Repeats


@pytest.mark.parametrize("late_share", [0.05, 0.5, 1.0])
def test_a_repeat_is_found_in_any_order_of_times(late_share):
    draw, repeats, noted = np.random.default_rng(1), Repeats(), []
    for step in range(5000):
        is_repeat = bool(noted) and draw.random() < 0.3
        late_s = int(draw.exponential(20)) * (draw.random() < late_share)
        key = noted[-draw.integers(min(len(noted), 100)) - 1] if is_repeat else (step, step // 3 - late_s)
        row = np.zeros(1, REPORT)
        row["seq"], row["array_time_s"] = key
        (verdict,) = repeats.note(row)
        assert (verdict == REPEAT) == (key in noted[-64:]) and not (is_repeat and verdict == NEW)
        if verdict != REPEAT:
            noted.append(key)
