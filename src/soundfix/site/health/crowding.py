"""Which regions are crowded: sounds follow each other so fast somewhere in them that faint ones are lost.

Many of a sound's arrays are still dead from the last one, and three or four reports also meet by chance.
The other sounds are located as usual and in time, so the region is not degraded.
"""

import math
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np

from soundfix.locate.proposal import Proposal, Sort
from soundfix.model.location import RegionReason, RegionState
from soundfix.model.noise import Noise
from soundfix.site.epochs.epoch import Epoch

_SQUARE_M = 800.0  # The sounds in a square of this side reach much the same arrays.
_LATELY_S = 20.0
# A square is crowded once a km² of it has so many sounds in one dead time. About one in 30 is then lost.
_SOUNDS_PER_DEAD_TIME = 0.55
# Vague bearings cannot tell three reports of a sound from three strays. From this rate times their usual
# sigma in degrees, over one sound in a hundred may be lost.
_DEGREE_HZ_PER_KM2 = 13.0
_CROWDED_HZ_PER_KM2 = (1.5, 5.0)  # Whatever the detectors, that takes three to ten times Fernmoor's peak.
_EASED_SHARE = 0.6  # It stays crowded down to this share of the limit.

_Square = tuple[str, float, float]
"""Its frame's name, its column and its row."""


class _Sound(msgspec.Struct, frozen=True, gc=False):
    decided_s: float
    region: str
    square: _Square


class Crowding:
    """Follows every region while this node leads. Times are on the clock of `received_s`."""

    def __init__(self, published: Sequence[RegionState]) -> None:
        """The verdicts of the last leader stand until this one has counted for long enough."""
        self._crowded = {state.region for state in published if state.reason == RegionReason.CROWDED}
        self._sounds: OrderedDict[int, _Sound] = OrderedDict()
        """By track, oldest first."""
        self._counts = defaultdict[_Square, Counter[str]](Counter)
        """Of those, by square and region."""
        self._began_s = -math.inf

    def witness(self, proposals: list[Proposal], epoch: Epoch) -> None:
        """Take located sounds."""
        for proposal in proposals:
            if (fix := proposal.fix) is None:
                if proposal.track in self._sounds:
                    self._forget(proposal.track)
            elif proposal.sort == Sort.BANG and proposal.track not in self._sounds:
                frame, region = epoch.region_frames[proposal.region], epoch.region_names[proposal.region]
                square = frame.name, fix.x_m // _SQUARE_M, fix.y_m // _SQUARE_M
                self._sounds[proposal.track] = _Sound(proposal.decided_s, region, square)
                self._counts[square][region] += 1

    def mark(self, states: list[RegionState], now_s: float, noise: Noise) -> list[RegionState]:
        """Return the states, with the healthy regions unconfirmed where crowded."""
        least, most = _CROWDED_HZ_PER_KM2
        bearing_deg = math.degrees(np.median(noise.azimuth_sigma_rad))
        strain = max(noise.dead_s / _SOUNDS_PER_DEAD_TIME, bearing_deg / _DEGREE_HZ_PER_KM2, 1 / most)
        hz_per_km2 = max(least, 1 / strain)
        self._judge(now_s, hz_per_km2 * _LATELY_S * (_SQUARE_M / 1000) ** 2)
        return [
            msgspec.structs.replace(state, state="unconfirmed", reason=RegionReason.CROWDED.value)
            if state.state == "healthy" and state.region in self._crowded
            else state
            for state in states
        ]

    def _forget(self, track: int) -> None:
        sound = self._sounds.pop(track)
        regions = self._counts[square := sound.square]
        region = sound.region
        regions[region] -= 1
        if not regions[region]:
            del regions[region]
            if not regions:
                del self._counts[square]

    def _judge(self, now_s: float, most_sounds: float) -> None:
        since_s = now_s - _LATELY_S
        self._began_s = now_s if self._began_s == -math.inf else self._began_s
        while self._sounds and self._sounds[oldest := next(iter(self._sounds))].decided_s <= since_s:
            self._forget(oldest)
        crowded = {
            region
            for regions in self._counts.values()
            if (count := sum(regions.values())) > most_sounds * _EASED_SHARE
            for region in regions
            if count > most_sounds or region in self._crowded
        }
        self._crowded = crowded | self._crowded if self._began_s > since_s else crowded
