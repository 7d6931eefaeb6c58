"""History as one part's core sees it: the reports and calibrations of its ground, in local numbers."""

from collections.abc import Callable, Iterator, Sequence
from copy import copy
from functools import partial

import msgspec
import numpy as np
from cachetools import LRUCache

from soundfix.feed.history import LAST_CURSOR, Batch, Head, History, News, Page, Revision
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.site.feed.withdrawals import Withdrawn
from soundfix.site.parts.ground import Ground

_CACHED_EPOCHS = 4  # One look at the past consults three.


class LocalHistory:
    """Implements `History`. Reports that are asked for by id are given whatever their array."""

    def __init__(self, history: History, ground: Ground) -> None:
        self._site = history
        self.cover(ground)

    def cover(self, ground: Ground) -> None:
        """Answer for this ground from now on."""
        self._ground, self._narrowed = ground, LRUCache[Calibration, Calibration](_CACHED_EPOCHS)
        self._near = self._site if ground.read_arrays is None else self._site.of(ground.read_arrays)

    def localised(self, withdrawals: Sequence[Withdrawn]) -> Sequence[Withdrawn]:
        """Return some of the site's withdrawals with local numbers for their arrays."""
        return [
            msgspec.structs.replace(each, number=int(self._ground.local(np.array([each.number]))[0]))
            if each.column == "array" and each.number >= 0 and not self._ground.is_whole
            else each
            for each in withdrawals
        ]

    def head(self) -> Head:
        return self._near.head()

    def reports_by_id(self, first_id: int, stop_id: int) -> Table:
        return self._ground.renumbered(self._near.reports_by_id(first_id, stop_id))

    def reports_with_ids(self, ids: Ints) -> Table:
        return self._ground.renumbered(self._near.reports_with_ids(ids))

    def first_id_since(self, received_s: float, stop_id: int) -> int:
        return self._near.first_id_since(received_s, stop_id)

    def scan(self, first_id: int, stop_id: int) -> tuple[Table, int]:
        reports, next_id = self._near.scan(first_id, stop_id)
        return self._ground.select(reports), next_id

    def reports_around(self, since_s: float, until_s: float) -> Table:
        return self._ground.select(self._near.reports_around(since_s, until_s))

    def reports_showing(self, spans_s: Floats, first_id: int, stop_id: int) -> Table:
        return self._ground.select(self._near.reports_showing(spans_s, first_id, stop_id))

    def calibrations(self, first: int, stop: int) -> Iterator[tuple[int, Calibration]]:
        return ((number, self._narrow(found)) for number, found in self._near.calibrations(first, stop))

    def calibration_at(self, time_s: float) -> Calibration:
        return self._narrow(self._near.calibration_at(time_s))

    def events_between(
        self, since_s: float, until_s: float, cursor: int = LAST_CURSOR, arrays: Mask | None = None
    ) -> list[Revision]:
        return self._near.events_between(since_s, until_s, cursor, arrays)

    def lasting_between(self, since_s: float, until_s: float, cursor: int, arrays: Mask) -> list[Revision]:
        return self._near.lasting_between(since_s, until_s, cursor, arrays)

    def read_back(self, since_s: float) -> bool:
        return self._near.read_back(since_s)

    def page_before(self, cursor: int) -> Page:
        return self._near.page_before(cursor)

    def news(self, after: int | None, sent: list[Batch]) -> News | None:
        return self._site.news(after, sent)

    def of(self, arrays: Ints) -> History:
        view = copy(self)
        view._near = self._site.of(np.sort(self._ground.in_site(arrays)))
        return view

    def opener(self) -> Callable[[], History]:
        return partial(_reopen, self._near.opener(), self._ground)

    def _narrow(self, calibration: Calibration) -> Calibration:
        if calibration not in self._narrowed:
            self._narrowed[calibration] = self._ground.narrow(calibration)
        return self._narrowed[calibration]


def _reopen(opener: Callable[[], History], ground: Ground) -> History:
    return LocalHistory(opener(), ground)
