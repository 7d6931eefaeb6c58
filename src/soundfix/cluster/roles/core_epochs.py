"""Brings a core to each stored epoch that has news for its ground.

A large site has news somewhere every few seconds, and making an epoch ready costs a core as much as locating
thousands of reports. An epoch that is routine for the core's own arrays waits, as a routine version does.
"""

import math
from concurrent.futures import Executor, Future

from soundfix.districts.epochs import ROUTINE_GAP_S
from soundfix.districts.routine import Reading, is_routine_for
from soundfix.model.numbering import UNNUMBERED
from soundfix.site.parts.ground import Ground
from soundfix.site.parts.prepared import Prepared
from soundfix.site.site import Site
from soundfix.store.archive.reader import Archive
from soundfix.store.schema.state import MOST_EPOCHS_BEHIND

_MOST_PASSED = MOST_EPOCHS_BEHIND // 2


class CoreEpochs:
    """One core's. Only its `threads` use the archive."""

    def __init__(self, site: Site, archive: Archive, threads: Executor) -> None:
        self._site, self._archive, self._threads = site, archive, threads
        self._entered = self._judged = self._stored = 0
        """The numbers of the core's epoch, of the last that was entered or passed over, and of the newest."""
        self._entered_s = self._stored_s = -math.inf
        """When the core first heard of the first of those, and of the last."""
        self._reading: Reading | None = None
        """That of the epoch which was last made ready, on a site of several parts."""
        self._job: tuple[Future[Prepared | None], int, float] | None = None

    def follow(self, stored: int, now_s: float, *, wait: bool) -> None:
        """Go on toward the newest stored epoch for the present ground, or all the way there."""
        if stored != self._stored:
            self._stored, self._stored_s = stored, now_s
        while True:
            is_fresh = now_s < self._entered_s + ROUTINE_GAP_S and 0 <= stored - self._entered <= _MOST_PASSED
            may_pass = is_fresh and not self._site.needs_epoch
            if self._job is None:
                if stored == (self._judged if may_pass else self._entered) and not self._site.needs_epoch:
                    return
                future = self._threads.submit(self._prepare, stored, self._site.ground, may_pass)
                self._job = future, stored, self._stored_s
            if not (wait or self._job[0].done()):
                return
            (future, self._judged, heard_s), self._job = self._job, None
            if prepared := future.result():
                self._site.enter(prepared)
                self._entered, self._entered_s = self._judged, heard_s

    def _prepare(self, number: int, ground: Ground, may_pass: bool) -> Prepared | None:
        reader, arrays, reading = self._archive.districts, ground.read_arrays, None
        if arrays is not None and (homes := reader.homes(number, arrays)):
            reading = Reading(reader.site_epoch(number), reader.versions(number, homes))
            if may_pass and self._reading and is_routine_for(arrays, self._reading, reading):
                return None
        self._reading = reading
        # The part that is home to new arrays must see what lies around them. The others need a third as much.
        if arrays is None or ground.assignment.owns_from != UNNUMBERED:
            return self._site.prepare(number, reader.around(number, arrays), ground)
        return self._site.prepare(number, reader.for_part(number, arrays), ground)
