"""Notices thunderstorms, in which no bang is surely what detectors call it.

A peal needs no map to show. A good share of the arrays on some square kilometres report at once, and soon
stop, as they do not in rain, birdsong or an engine's noise. Its reports come from the sky, or many of them
are not called shots, and no sound on the ground explains them. Such a sound shows by its line, by a saw's
labels, by hearers that stand together, or by levels that fall away from one spot.
See journal/what-else-a-line-may-be.md.
"""

import bisect
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import chain, islice
from typing import NamedTuple

import msgspec
import numpy as np
from cachetools import LRUCache

from soundfix.locate.fit.kind import level_at_source_db
from soundfix.locate.proposal import Proposal, Sort
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.location import Ellipse
from soundfix.model.report import CHAINSAW_KIND, GUNSHOT_KIND, HEARTBEAT_KIND
from soundfix.model.tables import joined
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.earshot import EARSHOT_M

_STEP_S = 5.0  # A peal passes over a cell in about this time.
_FLANK_STEPS = 4  # A rumble is over within so many steps.
RUMBLE_S = _FLANK_STEPS * _STEP_S
"""The sounds of one flash come within this time of its peal."""
_STORM_S = 600.0  # A storm is taken to go on for this long after a peal.
_CELL_M = 2500.0
_SKYWARD_SINE = 0.5
# A peal has so many hearers, this share of a cell's arrays, and so many times those before and after it.
_LEAST_HEARERS, _LEAST_SHARE, _LEAST_RISE = 6, 0.25, 4.0
_MOST_PEALS = 5000  # The backfill may come to a storm weeks later.
# A far front can pass for a bang that is vague, or that lies beyond the arrays by more than this.
_AMONG_M = 300.0
_SHARP_M = 60.0  # It leaves the range too open for such a semi-major, unless it is fitted among them.
_HEARD_M = 1200.0  # Few bangs on the ground are heard further off.
_MOST_BANGS = 3  # With more located ones in a step, the ground is busy, and what they leave is their echoes.
_KEPT_SPANS = 8
_SPEED_MPS = 340.0
_ONSET_S = 0.2  # A bang's own report comes within this of its arrival, besides what its ellipse allows.
_ECHO_S = 0.7  # Most of its echoes follow within this.
# A shot carries this far, and the forest rings with it for this long, which detectors report as other sounds.
_SHOT_HEARD_M, _RINGING_S = 2500.0, 4.0
SOUNDING_S = 15.0
"""An engine is taken to sound for this long before and after each of its lines."""
_PATCH_SHARE = (
    0.8  # Hearers stand together if they are this share of the arrays that are nearest their middle.
)
_LEAST_SAWING = 2  # Hardly ever do so many arrays call thunder a saw.
# From a sound on the ground, levels fall by at least this share of what their distance from the loudest array
# implies. That array is taken to be this far from it. Thunder is too far off for its levels to fall so.
_FALLING_SHARE, _TO_LOUDEST_M = 0.7, 120.0

_HEARD = np.dtype(
    [
        ("time_s", "f8"),
        ("step", "i8"),
        ("array", "i8"),
        ("level_db", "f4"),
        ("is_skyward", "?"),
        ("is_saw", "?"),
        ("is_sign", "?"),
    ]
)


class Located(NamedTuple):
    """A sound that has a position."""

    time_s: float
    frame: str | None
    x_m: float
    y_m: float
    semi_major_m: float
    is_shot: bool
    is_engine: bool
    """It is a run or a saw."""


Box = tuple[float, float, float, float]
"""West, south, east and north, in any frame."""
Sounds = Callable[[float, float, Box], Iterable[Located]]
"""Returns at least those that may have sounded between two times, within a box."""


class PastPeal(msgspec.Struct, frozen=True, array_like=True):
    """A peal as a checkpoint has it. Its fields are stored by position, so new ones go at the end."""

    time_s: float
    is_from_sky: bool
    arrays: list[int]


class Peal(NamedTuple):
    time_s: float
    first_array: int
    is_from_sky: bool
    """A loud sound with other labels than a shot's or a saw's makes one that is not, unless it is located."""


class Storms:
    """Times are the site's. It is shown reports, and then told up to when it has had them all."""

    def __init__(self) -> None:
        self._unread = list[Table]()
        self._signs: dict[int, Table] = {}
        """By step."""
        self._named: dict[int, Table] = {}
        """By step: the other detections, which are called shots or saws."""
        self._hearers: dict[int, Ints] = {}
        """By step, as far as counted: (2, cells), the arrays with a skyward sign, and with any."""
        self._since_step = self._step = 0.0
        self._cells, self._cells_for = np.zeros(0, np.int64), (-1, 0)
        self._peals: list[Peal] = []
        """In order of time."""
        self._arrays: dict[Peal, Ints] = {}
        """Those of each peal's cell."""
        self._stormy = LRUCache[tuple[int, int, bool], set[int]](_KEPT_SPANS)
        """Those of some runs of the peals, which one line after another asks for."""
        self.going_on: list[PastPeal] = []
        """The last peals of each cell whose storm is not over."""

    @property
    def has_peals(self) -> bool:
        """Whether it knows of any, however old."""
        return bool(self._peals)

    def inherit(self, peals: list[PastPeal]) -> None:
        """Take over a former owner's `going_on`."""
        for each in peals:
            if each.arrays:
                self._add(Peal(each.time_s, each.arrays[0], each.is_from_sky), np.array(each.arrays))
        self._note_going_on(max((each.time_s for each in peals), default=self._step * _STEP_S))

    def begin(self, since_s: float) -> None:
        """Say that it hears other arrays from this time. They would seem to wake or fall silent at once."""
        self._since_step = since_s // _STEP_S + 1

    def hear(self, reports: Table) -> None:
        """Take some `REPORT` rows."""
        self._unread.append(reports)

    def advance(self, now_s: float, epoch: Epoch, sounds: Sounds) -> list[Peal]:
        """Return the peals that have newly ended."""
        if (step := now_s // _STEP_S) == self._step:
            return []
        unread, self._unread, self._step = self._unread, [], step
        if unread:
            heard = _heard_of(joined(*unread), epoch)
            heard = heard.compress((heard["step"] >= self._since_step) & (heard["step"] <= step + 1))
            for each in np.unique(heard["step"]).tolist():
                own = heard.compress(heard["step"] == each)
                for kept, is_kept in ((self._signs, own["is_sign"]), (self._named, ~own["is_sign"])):
                    if is_kept.any():
                        kept[each] = joined(kept.get(each, own[:0]), own.compress(is_kept))
                self._hearers.pop(each, None)
        self._forget()
        found = self._find(epoch, sounds) if sum(map(len, self._signs.values())) >= _LEAST_HEARERS else []
        self._note_going_on(now_s)
        self._since_step = max(self._since_step, step - 2 * _FLANK_STEPS - 1)
        return found

    def may_be_thunder(self, time_s: float, arrays: Iterable[int], *, is_named: bool) -> bool:
        """Return whether these arrays heard a bang in a storm. One that `is_named` is a shot or a saw."""
        first = bisect.bisect(self._peals, (time_s - _STORM_S,))
        span = first, bisect.bisect(self._peals, (time_s + RUMBLE_S,)), is_named
        if span not in self._stormy:
            near = (peal for peal in self._peals[first : span[1]] if is_named or peal.is_from_sky)
            self._stormy[span] = {array for peal in near for array in self._arrays[peal].tolist()}
        return not self._stormy[span].isdisjoint(arrays)

    def arrays_of(self, peals: Iterable[Peal]) -> Ints:
        """Return the arrays in the cells of some peals."""
        return np.concatenate([self._arrays[peal] for peal in peals])

    def _add(self, peal: Peal, arrays: Ints) -> None:
        self._stormy.clear()
        if peal not in self._arrays:
            self._arrays[peal] = arrays
            bisect.insort(self._peals, peal)
        while len(self._peals) > _MOST_PEALS:
            del self._arrays[self._peals.pop(0)]

    def _note_going_on(self, now_s: float) -> None:
        recent = self._peals[bisect.bisect(self._peals, (now_s - _STORM_S,)) :]
        last = {(peal.first_array, peal.is_from_sky): peal for peal in recent}.values()
        self.going_on = [
            PastPeal(each.time_s, each.is_from_sky, self._arrays[each].tolist()) for each in last
        ]

    def _forget(self) -> None:
        self._signs = {step: signs for step, signs in self._signs.items() if step >= self._since_step}
        self._named = {step: named for step, named in self._named.items() if step >= self._since_step}
        self._hearers = {step: counts for step, counts in self._hearers.items() if step in self._signs}

    def _count_hearers(self, epoch: Epoch) -> None:
        num_arrays = max(int(signs["array"].max()) for signs in self._signs.values()) + 1
        if self._cells_for[0] != epoch.number or self._cells_for[1] < num_arrays:
            cells = _cells_of(epoch, max(len(epoch.calibration.arrays), num_arrays))
            self._hearers = self._hearers if np.array_equal(cells, self._cells) else {}
            self._cells, self._cells_for = cells, (epoch.number, len(cells))
        for step in self._signs.keys() - self._hearers.keys():
            signs, cells = self._signs[step], self._cells
            arrays = signs["array"][signs["is_skyward"]], signs["array"]
            self._hearers[step] = np.array(
                [np.bincount(cells, np.bincount(each, minlength=len(cells)) > 0) for each in arrays], np.int64
            )

    def _find(self, epoch: Epoch, sounds: Sounds) -> list[Peal]:
        self._count_hearers(epoch)
        first = int(max(self._since_step, min(self._signs) - _FLANK_STEPS))
        stop = int(min(self._step, max(self._signs) + 2))
        found, sizes = [], np.bincount(self._cells)
        counts = np.zeros((2, max(stop - first, 0), len(sizes)), np.int64)
        for step in self._hearers.keys() & range(first, stop):
            counts[:, step - first] = self._hearers[step]
        for is_from_sky, some in zip((True, False), counts, strict=True):
            for row, cell in _peaks(some, sizes):
                arrays = np.flatnonzero(self._cells == cell)
                if (peal := Peal((first + row) * _STEP_S, int(arrays[0]), is_from_sky)) in self._arrays:
                    continue
                if is_from_sky or self._is_unexplained(first + row, arrays, epoch, sounds):
                    self._add(peal, arrays)
                    found.append(peal)
        return found

    def _is_unexplained(self, step: int, arrays: Ints, epoch: Epoch, sounds: Sounds) -> bool:
        """Return whether a cell has signs enough for a peal, besides those of sounds on the ground."""
        signs = self._signs[step].compress(np.isin(self._signs[step]["array"], arrays))
        near = partial(sounds, (step - 1) * _STEP_S - _RINGING_S, (step + 1) * _STEP_S)
        explained = list(islice(_explained(signs, near, epoch), _MOST_BANGS + 1))
        left = np.delete(signs, list(chain(*explained)))
        if len(explained) > _MOST_BANGS or len(np.unique(left["array"])) < _least_hearers(len(arrays)):
            return False
        tables = (
            kept[each] for kept in (self._signs, self._named) for each in kept.keys() & {step - 1, step}
        )
        heard = joined(*tables)
        heard = heard.compress(np.isin(heard["array"], arrays))
        is_saw = len(np.intersect1d(heard["array"][heard["is_saw"]], left["array"])) >= _LEAST_SAWING
        is_local = _is_one_patch(left["array"], arrays, epoch) or _falls_away(heard, epoch)
        return not (is_saw or is_local or _falls_away(left, epoch))


def located_of(proposals: list[Proposal], solved: Epoch) -> list[Located]:
    """Return those of some proposals that have a position."""
    return [
        Located(
            each.time_s,
            solved.region_frames[each.region].name,
            fix.x_m,
            fix.y_m,
            Ellipse.from_covariance(*fix.covariance_m2).semi_major_m,
            is_shot=each.kind == GUNSHOT_KIND,
            is_engine=each.sort != Sort.BANG or each.kind == CHAINSAW_KIND,
        )
        for each in proposals
        if (fix := each.fix)
    ]


def _is_one_patch(hearers: Ints, arrays: Ints, epoch: Epoch) -> bool:
    """Return whether a cell's hearers stand together, with most of its arrays silent around them."""
    is_own = np.isin(epoch.placed, arrays)
    ground_m, has_heard = epoch.placed_ground_m[is_own], np.isin(epoch.placed[is_own], hearers)
    if not 0 < (count := int(has_heard.sum())) <= len(has_heard) / 2:
        return False
    nearest = np.linalg.norm(ground_m - ground_m[has_heard].mean(axis=0), axis=1).argsort()[:count]
    return bool(has_heard[nearest].mean() >= _PATCH_SHARE)


def _falls_away(signs: Table, epoch: Epoch) -> bool:
    """Return whether the levels fall with the distance from the loudest array, as they do from a point."""
    signs = signs.compress(np.isfinite(signs["level_db"]) & np.isin(signs["array"], epoch.placed))
    signs = signs[np.argsort(-signs["level_db"])]
    signs = signs[np.sort(np.unique(signs["array"], return_index=True)[1])]
    if len(signs) < _LEAST_HEARERS:
        return False
    ground_m = epoch.placed_ground_m[np.searchsorted(epoch.placed, signs["array"])]
    # The loudest is left out of the fit, since it is the loudest partly by chance.
    ranges_m = np.hypot(np.linalg.norm(ground_m[1:] - ground_m[0], axis=1), _TO_LOUDEST_M)
    covariance = np.cov([level_at_source_db(0.0, range_m) for range_m in ranges_m], signs["level_db"][1:])
    return bool(-covariance[0, 1] > _FALLING_SHARE * covariance[0, 0])


def _least_hearers(num_arrays: Ints | int) -> Floats:
    return np.asarray(np.maximum(_LEAST_SHARE * num_arrays, _LEAST_HEARERS))


def _explained(signs: Table, sounds: Callable[[Box], Iterable[Located]], epoch: Epoch) -> Iterator[Ints]:
    """Yield, for each sound among the arrays, any signs that came with it or its echoes. A rumble is longer.

    Its nearest hearers may be in another cell or step, or have called it a shot.
    """
    rows = np.flatnonzero(np.isin(signs["array"], epoch.placed))
    placements = epoch.calibration.placements
    own = epoch.calibration.arrays["placement"][signs["array"][rows]]
    frames = np.array([frame.name for frame in epoch.region_frames])[placements["region"]]
    places_m = placements["position_m"][:, :2] @ [1, 1j]
    heard_at_m, own_frames, times_s = places_m[own], frames[own], signs["time_s"][rows]
    west_m, east_m = float(heard_at_m.real.min(initial=np.inf)), float(heard_at_m.real.max(initial=-np.inf))
    south_m, north_m = float(heard_at_m.imag.min(initial=np.inf)), float(heard_at_m.imag.max(initial=-np.inf))
    reach_m = max(_SHOT_HEARD_M, _HEARD_M)
    for sound in sounds((west_m - reach_m, south_m - reach_m, east_m + reach_m, north_m + reach_m)):
        heard_m, echoes_s = (_SHOT_HEARD_M, _RINGING_S) if sound.is_shot else (_HEARD_M, _ECHO_S)
        outside_m = max(west_m - sound.x_m, sound.x_m - east_m, south_m - sound.y_m, sound.y_m - north_m)
        if not (sound.semi_major_m < _AMONG_M and outside_m < heard_m):
            continue
        range_m = np.abs(heard_at_m - (at_m := complex(sound.x_m, sound.y_m)))
        late_s = times_s - sound.time_s - range_m / _SPEED_MPS
        slack_s = _ONSET_S + sound.semi_major_m / _SPEED_MPS
        slack_s += SOUNDING_S * sound.is_engine
        fits = (
            (own_frames == sound.frame)
            & (range_m < heard_m)
            & (-slack_s < late_s)
            & (late_s < slack_s + echoes_s)
        )
        among_m = EARSHOT_M if sound.semi_major_m < _SHARP_M else _AMONG_M
        if fits.any() and np.abs(places_m[frames == sound.frame] - at_m).min() < among_m:
            yield rows[fits]


def _heard_of(reports: Table, epoch: Epoch) -> Table:
    """Return a row for each detection. It is a sign if it may be of thunder."""
    reports = reports.compress(reports["kind"] != HEARTBEAT_KIND)
    kinds, heard = reports["kind"], np.zeros(len(reports), _HEARD)
    heard["time_s"] = np.fmin(epoch.clock_index.read(reports)[1], reports["received_s"] - reports["age_s"])
    heard["step"], heard["array"] = heard["time_s"] // _STEP_S, reports["array"]
    heard["level_db"], heard["is_saw"] = reports["level_db"], kinds == CHAINSAW_KIND
    heard["is_skyward"] = reports["doa"][:, 2] > _SKYWARD_SINE
    heard["is_sign"] = ~heard["is_saw"] & (heard["is_skyward"] | (kinds != GUNSHOT_KIND))
    return heard


def _cells_of(epoch: Epoch, num_arrays: int) -> Ints:
    """Number the cell of each array. Those with no place share one."""
    corners, ground_m = np.full(num_arrays, -1.0, complex), epoch.placed_ground_m
    corners[epoch.placed] = (ground_m - ground_m.min(axis=0, initial=np.inf)) // _CELL_M @ [1, 1j]
    return np.unique(corners, return_inverse=True)[1]


def _peaks(counts: Ints, sizes: Ints) -> list[tuple[int, int]]:
    """Return the row and the cell of each peal that begins and ends within (steps, cells) of hearers."""
    peaks, are_many = [], counts >= _least_hearers(sizes)
    for step in (_FLANK_STEPS + np.flatnonzero(are_many[_FLANK_STEPS:-1].any(axis=1))).tolist():
        before, after = counts[step - _FLANK_STEPS : step], counts[step + 1 : step + 1 + _FLANK_STEPS]
        flanks = np.maximum(np.median(before, axis=0), after.min(axis=0))
        is_peak = are_many[step] & (counts[step] >= _LEAST_RISE * flanks)
        peaks += [(step, cell) for cell in np.flatnonzero(is_peak).tolist()]
    return peaks
