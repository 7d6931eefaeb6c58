"""Spreads locating over several locators, each of which reads only its own arrays and a margin round them.

A core runs the locators of the parts that it holds, by the leader's plan.
A sound near a border is followed on both sides. It is spoken for by the part that was home to its first
report when that report came, so exactly one side speaks for it. If a revision drops that report the other
side may speak next, and the arbiter knows the event by its reports.

The output depends on the load and on `most_parts`, and never on how `run` shares out the work.
"""

import heapq
import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import msgspec
import numpy as np

from soundfix.locate.locator import Locator, Setting
from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.tables import rows_of
from soundfix.site.crews import CREW_SIZE, Crews
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.parts.layouts import PART_LOAD_HZ, Layouts, Summary

MOST_PARTS = 8
"""Beyond this the one arbiter is the limit."""
# Waking a thread and passing Python's lock costs about a millisecond, which fewer reports do not repay.
_SHARED_REPORTS = 256
# A longer run of reports is cut into slices, so that the arbiter takes one while the parts take the next.
_SLICE_REPORTS = 2048
_HOMES_KEPT = 1 << 22  # report ids: more than come while a track is open
_TRACKS_A_LOCATOR = 1 << 40
_SPARE_ROOM = 0.5  # of a lone locator's for as many arrays, since a part that gets busy is split

# A locator that finds it has not been reading this share of its own arrays counts as new.
_UNREAD_SHARE = 0.05
CUT_SHORT_S = 3.0
"""A locator that starts in the middle of things has missed reports of the sounds up to this much later."""

Run = Callable[..., Iterator[Any]]
"""Works like `map`, and may share the calls among threads."""


class Plan(msgspec.Struct, frozen=True):
    """The leader's division of the work, which reaches the other cores in its checkpoint."""

    summary: Summary = Summary()
    crews: Crews = []


def part_of(track: int) -> int:
    """Return the part whose locator numbered a track."""
    return track // _TRACKS_A_LOCATOR % MOST_PARTS


class Parts:
    """Stands for one locator of the whole site, or of the parts of it that this node holds."""

    def __init__(
        self, most_parts: int = 1, run: Run = map, part_load_hz: float = PART_LOAD_HZ, name: str = ""
    ) -> None:
        """`most_parts` is what this machine could run, and `name` is its node's."""
        self.name = name
        self.peers: list[str] = []
        """The other nodes that could hold parts."""
        self.unreached: list[str] = []
        """Those of them to which the link is cut."""
        self.room_cores = 1.0
        """Of this machine, those that its parts could use."""
        self.crews: Crews = []
        self.is_cold = False
        """Whether it holds no part, although the plan would give it the whole site."""
        self.layouts = Layouts(part_load_hz)
        self.whole_from_s = {0: -math.inf}
        """By part held: its locator has heard the whole of every sound since this time."""
        self._most_parts = most_parts
        self._run = run
        self._epoch = Epoch(0, Calibration())
        self._preparer = Locator(self._epoch.calibration)
        """Enters every setting. It is the first part's locator, while that is held."""
        self._locators = {0: self._preparer}
        self._setting = self.prepare(self._epoch)
        self._num_parts = self._num_made = 1
        self._followed: Plan | None = None
        self._readers = np.ones(1, np.int64)
        self._homes = np.zeros(_HOMES_KEPT, np.int8)
        """By recent report: the part that was home to its array when it came."""
        self._now_s = -math.inf
        self._reachable = self._degraded = np.zeros(0, np.bool_)
        self._ignored: Counter[str] = Counter()

    def __len__(self) -> int:
        return self._num_parts

    def prepare(self, epoch: Epoch) -> Setting:
        """Make the next calibration ready. It changes nothing, so it may run beside the other calls."""
        return self._preparer.prepare(epoch.calibration)

    def enter(self, epoch: Epoch, setting: Setting) -> None:
        """Go on with the calibration that was last prepared."""
        self._epoch, self._setting = epoch, setting
        list(self._run(lambda locator: locator.enter(setting), {self._preparer, *self._locators.values()}))
        lone_from_s = self.whole_from_s.get(0) if len(self) == 1 else None
        self.layouts.complete(epoch, 1 if self._followed else self._allowed_parts())
        self._find_readers()
        if lone_from_s is not None:
            # Only a map that is mostly new is cut here, and nobody has heard more of its sounds.
            self.whole_from_s = dict.fromkeys(self.whole_from_s, lone_from_s)

    def set_reachable(self, reachable: Mask, degraded: Mask) -> None:
        """As for a locator. To a part, the arrays that it does not read are unreachable too."""
        self._reachable, self._degraded = reachable, degraded
        if len(self) == 1:
            self._preparer.set_reachable(reachable, degraded)
            return
        readers = self._readers[:-1].copy()
        readers[np.flatnonzero(~reachable[: len(readers)])] = 0
        for part, locator in self._locators.items():
            locator.set_reachable(readers >> part & 1 == 1, degraded)

    def step(self, reports: Table, now_s: float) -> Iterator[list[Proposal]]:
        """Yield the proposals of the held parts, some at a time. Take them all before any other call.

        Those of a margin are among them: see `is_at_home`.
        """
        self._now_s = now_s
        if len(self) == 1:
            yield [] if self.is_cold else self._preparer.step(reports, now_s)
            return
        held = sorted(self._locators)
        self._homes[reports["id"] % _HOMES_KEPT] = self.layouts.present.take(reports["array"], mode="clip")
        if len(reports) <= _SLICE_REPORTS:
            locate = self._job(reports, now_s)
            others = (self._run if len(reports) >= _SHARED_REPORTS else map)(locate, held[1:])
            yield _in_order([*map(locate, held[:1]), *others])
            return
        working: Iterable[list[Proposal]] = ()
        for first in range(0, len(reports), _SLICE_REPORTS):
            done = list(working)
            some, last = reports[first : first + _SLICE_REPORTS], first + _SLICE_REPORTS >= len(reports)
            locate = self._job(some, now_s if last else float(some["received_s"][-1]))
            working = self._run(locate, held)
            yield _in_order(done)
        yield _in_order(list(working))

    def is_at_home(self, proposal: Proposal) -> bool:
        """Return whether a proposal from any node is its part's to make. Its reports must have come here."""
        # The arbiter passes over the withdrawal of a track that it has not heard of.
        if not proposal.report_ids or self._num_parts == 1:
            return True
        return self._homes.data[proposal.report_ids[0] % _HOMES_KEPT] == part_of(proposal.track)

    def assign(self, crews: Crews) -> None:
        """Hold the parts whose crews this node is in."""
        if crews != self.crews:
            self.crews = crews
            self._hold()

    def go_cold(self) -> None:
        """Give up all locators."""
        self.is_cold = True
        self._hold()

    def resume(self, from_s: float) -> None:
        """Start new locators, which must then be given the reports received since this time."""
        self.is_cold, self._now_s = False, from_s
        self._hold()

    def plan(self) -> Plan:
        """Return what the other cores must follow, from a core that follows nobody."""
        self._followed = None
        return Plan(self.layouts.summary(), self.crews)

    def follow(self, plan: Plan) -> None:
        """Work by a leader's plan."""
        if plan == self._followed:
            return
        self._followed, self.crews = plan, plan.crews
        were_read, was_whole = self._readers, len(self) == 1
        self.layouts.restore(plan.summary, self._epoch)
        self._find_readers()
        placed = self._epoch.placed
        for part in self._locators:
            own = placed[self.layouts.present[placed] == part]
            unread = were_read.take(own, mode="clip") >> part & 1 == 0
            if unread.sum() > _UNREAD_SHARE * len(own) and not (was_whole and part == 0):
                self.whole_from_s[part] = self._now_s + CUT_SHORT_S

    def rebalance(self, now_s: float) -> None:
        """Move on to the next layout, if it is time. The leader calls it about once a second."""
        if self.layouts.move_on(self._epoch, now_s, self._allowed_parts()):
            self._find_readers()

    def take_ignored(self) -> dict[str, int]:
        """Return, by cause, the reports turned away since the last call. One in a margin may count twice."""
        ignored = sum((Counter(locator.ignored()) for locator in self._locators.values()), Counter[str]())
        new, self._ignored = ignored - self._ignored, ignored
        return dict(new)

    def _job(self, reports: Table, now_s: float) -> Callable[[int], list[Proposal]]:
        """Return what has one part, given by its number, take its share of the reports."""
        readers = self._readers.take(reports["array"], mode="clip")

        def locate(part: int) -> list[Proposal]:
            return self._locators[part].step(rows_of(reports, np.flatnonzero(readers & 1 << part)), now_s)

        return locate

    def _allowed_parts(self) -> int:
        return MOST_PARTS if len(self.peers) >= CREW_SIZE else min(self._most_parts, MOST_PARTS)

    def _find_readers(self) -> None:
        if len(self.layouts) == len(self) == 1:
            return
        if len(self) == 1:
            self._homes[:] = 0
        self._num_parts, self._readers = len(self.layouts), self.layouts.readers(self._epoch)
        self._hold()

    def _hold(self) -> None:
        """Start and stop locators, to be those of the parts that this node is to hold."""
        held = set(range(0 if self.is_cold else len(self)))
        if self.crews and len(self) > 1:
            held &= {part for part, crew in enumerate(self.crews) if self.name in crew}
        for part in self._locators.keys() - held:
            self._ignored.subtract(self._locators.pop(part).ignored())
            del self.whole_from_s[part]
            if part == 0:
                self._preparer = self._new_locator(0, share=0.0)
        for part in sorted(held - self._locators.keys()):
            self._locators[part] = self._new_locator(part, _SPARE_ROOM / len(self) if part else 1.0)
            self.whole_from_s[part] = self._now_s + CUT_SHORT_S
        self._preparer = self._locators.get(0, self._preparer)
        self.set_reachable(self._reachable, self._degraded)

    def _new_locator(self, part: int, share: float) -> Locator:
        first_track = (self._num_made * MOST_PARTS + part) * _TRACKS_A_LOCATOR
        locator = Locator(Calibration(), first_track=first_track, share=share)
        locator.enter(self._setting)
        for elder in self._locators.values():
            locator.learn_from(elder)
        self._num_made += 1
        return locator


def _in_order(proposed: list[list[Proposal]]) -> list[Proposal]:
    """Merge the parts' proposals. A taker holds the newest report, so it follows the track that gives way."""
    return list(heapq.merge(*proposed, key=lambda new: (new.decided_s, new.report_ids[-1:])))
