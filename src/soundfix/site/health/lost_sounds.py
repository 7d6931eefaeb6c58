"""Degrades a region whose arrays have heard shots that its map does not account for, whatever the cause.

A *lost sound* is a burst that was not located, or whose position many of its hearers dispute. It stays open
until most of those arrays have been part of a located sound, which may be that very one. The open ones are
in the checkpoint, so they outlast a leader. Only one that fits no place casts doubt on other positions.
"""

from collections import Counter
from collections.abc import Iterable

import msgspec
import numpy as np

from soundfix.model.arrays import Ints
from soundfix.model.calibration import NO_ROW, State
from soundfix.model.location import RegionReason, RegionState
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.epochs.places import Places

_LEAST_HEARERS = 5  # A sound that fewer arrays hear may be beyond a good map, and proves little if located.
_SAME_SOUND_S = 30.0  # The shots of one volley count once.
_DEGRADING_MISFITS = 2  # One sound that fits no place may have been thunder.
_DEGRADING_SOUNDS = 3  # A region that loses so many is of little use, however right its map.
_OPEN_SHARE = 0.5  # A sound is open while more than this share of its arrays have located nothing since.
_OPEN_S = 7 * 86_400.0  # It is forgotten after this long.
_MOST_OPEN = 50


class LostSound(msgspec.Struct, frozen=True, array_like=True):
    """Its fields are stored by position, so new ones go at the end."""

    first_id: int
    """That of its first report."""
    heard_s: float
    arrays: list[int]
    """Its hearers that no position accounts for."""
    unproven: list[int]
    """Those of them that have not been part of a located sound since."""
    fits_map: bool = False
    """Some place explains it, though it was not located."""


class LostSounds:
    """One leader's. Arrays go by local numbers."""

    def __init__(self) -> None:
        self.open: list[LostSound] = []
        self._judged: tuple[Epoch, list[LostSound], set[str]] | None = None

    @property
    def arrays(self) -> set[int]:
        """Those that heard an open sound which fits no place."""
        return {array for sound in self.open if not sound.fits_map for array in sound.arrays}

    def inherit(self, sounds: Iterable[LostSound]) -> None:
        """Take over a former owner's."""
        merged = {sound.first_id: sound for sound in (*sounds, *self.open)}
        self.open = [sound for _, sound in sorted(merged.items()) if sound.unproven]

    def add(self, first_id: int, heard_s: float, hearers: Ints, *, fits_map: bool) -> None:
        """Take a burst that has no position, and its `mapped` hearers."""
        arrays = sorted(hearers.tolist())
        latest = (sound for sound in self.open if abs(heard_s - sound.heard_s) < _SAME_SOUND_S)
        if len(arrays) >= _LEAST_HEARERS and all(set(arrays).isdisjoint(each.arrays) for each in latest):
            self.open = [*self.open, LostSound(first_id, heard_s, arrays, arrays, fits_map)][-_MOST_OPEN:]

    def prove(self, last_id: int, arrays: set[int]) -> None:
        """Take the arrays of a located sound, and the id of its last report."""
        if len(arrays) >= _LEAST_HEARERS - 1:
            sounds = (
                msgspec.structs.replace(sound, unproven=sorted(set(sound.unproven) - arrays))
                if last_id >= sound.first_id and not arrays.isdisjoint(sound.unproven)
                else sound
                for sound in self.open
            )
            self.open = [sound for sound in sounds if len(sound.unproven) > _OPEN_SHARE * len(sound.arrays)]

    def mark(
        self, states: list[RegionState], now_s: float, places: Places, epoch: Epoch
    ) -> list[RegionState]:
        """Return the states, with the regions degraded that lose sounds and have no other known fault."""
        self.open = [sound for sound in self.open if now_s < sound.heard_s + _OPEN_S]
        if len(self.open) < _DEGRADING_MISFITS:
            return states
        if self._judged is None or self._judged[:2] != (epoch, self.open):
            places.update(epoch)
            lost = [(name, sound) for sound in self.open for name in _regions_of(sound, places, epoch)]
            counts = Counter(name for name, _ in lost)
            misfits = Counter(name for name, sound in lost if not sound.fits_map)
            names = {n for n in counts if counts[n] >= _DEGRADING_SOUNDS or misfits[n] >= _DEGRADING_MISFITS}
            self._judged = epoch, self.open, names
        return [
            msgspec.structs.replace(state, state="degraded", reason=RegionReason.UNLOCATED.value)
            if state.region in self._judged[2]
            and (state.state != "degraded" or state.reason == RegionReason.DEAFENED)
            else state
            for state in states
        ]


def mapped(hearers: Ints, epoch: Epoch) -> Ints:
    """Return those of some arrays that the map answers for: it has placed them, or has set them aside."""
    known = epoch.calibration.arrays
    hearers = np.unique(hearers[hearers < len(known)])
    is_mapped = (known["placement"][hearers] != NO_ROW) | (known["state"][hearers] == State.SUSPECT)
    return np.asarray(hearers[is_mapped])


def _regions_of(sound: LostSound, places: Places, epoch: Epoch) -> list[str]:
    """Return those with a third of its placed hearers. If all have been set aside, return the nearest."""
    calibration, arrays = epoch.calibration, np.intersect1d(sound.arrays, epoch.placed)
    if not len(arrays):
        placed = epoch.placed[epoch.placed < len(places.xyz_m)]
        apart_m = np.linalg.norm(places.xyz_m[placed, None] - places.xyz_m[sound.arrays], axis=2)
        arrays = placed[(apart_m == np.fmin.reduce(apart_m, axis=None, initial=np.inf)).any(axis=1)]
    counts = Counter(calibration.placements["region"][calibration.arrays["placement"][arrays]].tolist())
    return [epoch.region_names[row] for row, count in counts.items() if 3 * count >= len(arrays)]
