"""Lines like a busy park's, made fast enough to feed the log at the reserve's rate from one core."""

import numpy as np

from soundfix.feed.history import Revision
from soundfix.feed.packed.packing import pack
from soundfix.model.location import Ellipse, Location
from soundfix.store.feed.steps import PackedBatch

SPACING_M = 274.0
ORIGIN = (-24.0, 31.5)
METRES_A_DEGREE = 111e3
NUM_REPORTS = (4, 14)
"""An event has two lines, with so many reports. The park's mean is 8.9 a line."""
REVISED_AFTER = 8191
"""The lines from an event's first to its second. It is odd, so that first and second lines alternate."""
_EVENTS, _WRITTEN_S = 10_000, 1.8e9


class Script:
    """Its lines name arrays by their numbers, so the roster must have as many if an admin reads them."""

    def __init__(self, num_arrays, seed=1):
        draw, lines = np.random.default_rng(seed), []
        self.side_m = SPACING_M * num_arrays**0.5
        for place_m in draw.uniform(0, self.side_m, (_EVENTS, 2)):
            kind = str(draw.choice(["other", "gunshot", "chainsaw"], p=(0.8, 0.1, 0.1)))
            for revision, count in enumerate(NUM_REPORTS, 1):
                ids = np.sort(
                    10**9 + len(lines) * num_arrays + draw.choice(num_arrays, count, replace=False)
                ).tolist()
                labels = draw.integers(1, (num_arrays, 6, 50_000), (count, 3)).tobytes()
                lines.append(Revision(_line(draw, place_m, kind, revision, count), ids, labels))
        self._lines = pack(lines, (), 0, _WRITTEN_S)
        self._first = None

    def step(self, cursor, count, now_s, epoch=0, missed=0, closing_s=0.0):
        """Return a step of a `Feed` record, with so many lines to follow a cursor.

        Its writer has `missed` some lines, which must be fewer than REVISED_AFTER. It took `closing_s`.
        """
        self._first = self._first or cursor + 1
        places = np.arange(count) + (cursor + 1 - self._first)
        is_second = (places % 2 == 1) & (places >= REVISED_AFTER)
        events = places - REVISED_AFTER * is_second
        lines = self._lines.take(2 * (events // 2 % _EVENTS) + is_second)
        lines.heads["cursor"] = self._first + places - missed
        lines.heads["event"] = lines.heads["incident"] = self._first + events - missed * ~is_second
        batch = PackedBatch(epoch, now_s, cursor - missed, *lines.encode(), closed_s=now_s + closing_s)
        (step,) = batch.steps()
        return step


def _line(draw, place_m, kind, revision, count):
    x_m, y_m, z_m = (np.append(place_m, 5.0) + draw.normal(0, 3, 3)).round(2).tolist()
    time_s = round(_WRITTEN_S - 2 * draw.random(), 4)
    major_m, minor_m, azimuth_deg = draw.uniform((9, 4, 0), (20, 9, 180)).round(2).tolist()
    return Location(
        event="e1", revision=revision, epoch=0, solved_epoch=0, status="located", delayed=False, kind=kind,
        incident="i1", time=time_s, time_earliest=round(time_s - 2.6, 2), time_latest=round(time_s + 0.3, 2),
        published=_WRITTEN_S, frame="f1", region=f"r{int(x_m // 4000) * 40 + int(y_m // 4000)}",
        x=x_m + 0.0, y=y_m + 0.0, z=z_m + 0.0, ellipse=Ellipse(major_m, minor_m, round(azimuth_deg, 1)),
        lat=round(ORIGIN[0] + y_m / METRES_A_DEGREE, 7), lon=round(ORIGIN[1] + x_m / METRES_A_DEGREE, 7),
        heard_by=count, cursor="1",
    )  # fmt: skip
