"""Ties: rough phone fixes of arrays, which put a frame on the Earth."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import JUDGED_TIE, NO_ROW
from soundfix.model.fix_error import SWAPPED as SWAPPED

MIRRORED = (
    "the ties are the map's mirror image: their minus signs were dropped, or latitude and longitude are "
    "swapped, or the setting for left-handed arrays is wrong, or most arrays hang upside down"
)
"""The cause against each of such ties. On level ground, no fit can tell those four apart.

Stored calibrations hold these words, or the beginning of them, so add to them only at the end.
"""

_SAME_SPOT_DEG = 0.002  # This is about 200 m, within which any two fixes of one array lie.
_ROUNDING_DEG = 1e-5
_SITE_SPAN_DEG = 1.0  # Few sites reach further than this from their middle.


class Tie(msgspec.Struct, frozen=True, gc=False):
    """One fix. `accuracy_m` is the 68% radius. `time` picks the placement; None is the array's first."""

    array: str
    lat: float
    lon: float
    accuracy_m: float
    time: float | None = None
    alt_m: float | None = None
    heading_deg: float | None = None
    """Where the array's +x axis points, clockwise from true north."""
    moved: bool = False
    """The operator's word that the arrays were moved between the earlier ties and this one."""


def in_one_site(tie: Tie, lat: float, lon: float) -> bool:
    """Return whether a tie and a place are near enough to be in one site."""
    return math.hypot(tie.lat - lat, tie.lon - lon) < _SITE_SPAN_DEG


def by_reading(ties: Sequence[Tie]) -> tuple[Mask, Mask]:
    """Return which of some ties lie in the site as they stand, and which only if they are read swapped.

    The site is round the tie of median latitude. A large one reaches as far as its ties go on with no gap.
    """
    lat, lon = np.array([tie.lat for tie in ties]), np.array([tie.lon for tie in ties])
    usual = np.argsort(lat, kind="stable")[(len(ties) - 1) // 2]
    away_deg = np.hypot(lat - lat[usual], lon - lon[usual])
    rising_deg = np.sort(away_deg)
    reach_deg = rising_deg[np.argmax(np.diff(rising_deg, append=np.inf) > _SITE_SPAN_DEG)]
    within_deg = max(reach_deg, _SITE_SPAN_DEG)
    plain = away_deg <= within_deg
    return plain, ~plain & (np.hypot(lon - lat[usual], lat - lon[usual]) <= within_deg)


def merged(stored: Sequence[Tie], new: Sequence[Tie]) -> list[Tie]:
    """Return the stored ties with some added. A new one takes a stored one's place only to correct it."""
    ties, indices = list(stored), defaultdict[str, list[int]](list)
    for index, tie in enumerate(ties):
        indices[tie.array].append(index)
    for tie in new:
        own = indices[tie.array]
        if same := [index for index in own if _is_same_fix(tie, ties[index])]:
            old = ties[same[0]]
            time = old.time if tie.time is None else tie.time
            ties[same[0]] = msgspec.structs.replace(tie, time=time, moved=tie.moved or old.moved)
        elif slipped := [index for index in own if _is_slip_of(tie, ties[index])]:
            ties[slipped[0]] = tie
        else:
            own.append(len(ties))
            ties.append(tie)
    return ties


def as_moved(new: Sequence[Tie], stored: Sequence[Tie], now_s: float) -> list[Tie]:
    """Return some ties marked as taken after a move. One with no time has its stored self's, or else now."""
    times_s = {(tie.array, tie.lat, tie.lon): tie.time for tie in stored}
    return [
        msgspec.structs.replace(
            tie, moved=True, time=tie.time or times_s.get((tie.array, tie.lat, tie.lon)) or now_s
        )
        for tie in new
    ]


def _is_same_fix(one: Tie, other: Tie) -> bool:
    same_time = one.time == other.time or one.time is None or other.time is None
    return same_time and (one.lat, one.lon) == (other.lat, other.lon)


def _is_slip_of(one: Tie, other: Tie) -> bool:
    """Return whether two ties are one fix, but for swapped columns or dropped signs.

    One that is only near the other is a later survey's, unless their times agree or it restores a sign.
    """
    first, second = (sorted((abs(tie.lat), abs(tie.lon))) for tie in (one, other))
    restores_sign = min(one.lat, one.lon) < 0 <= min(other.lat, other.lon)
    within_deg = _SAME_SPOT_DEG if one.time == other.time or restores_sign else _ROUNDING_DEG
    is_elsewhere = math.dist((one.lat, one.lon), (other.lat, other.lon)) > 2 * _SAME_SPOT_DEG
    return is_elsewhere and math.dist(first, second) < within_deg


def judged(verdicts: Iterable[tuple[int, Tie, str]]) -> tuple[Table, tuple[tuple[int, str], ...]]:
    """Return a calibration's `ties` and `rejected_ties`, given each tie's array and any cause against it."""
    rows, rejected = [], list[tuple[int, str]]()
    for array, tie, cause in sorted(verdicts, key=lambda verdict: verdict[0]):
        time_s = -math.inf if tie.time is None else tie.time
        rows.append((array, len(rejected) if cause else NO_ROW, tie.lat, tie.lon, tie.accuracy_m, time_s))
        rejected += [(array, cause)] if cause else []
    return np.array(rows, JUDGED_TIE), tuple(rejected)


def newest_by_array(ties: Sequence[Tie]) -> dict[str, Tie]:
    """Return each array's newest tie. One with no time is the oldest, and of equals the last counts."""
    newest: dict[str, Tie] = {}
    for tie in ties:
        if (other := newest.get(tie.array)) is None or (tie.time or 0.0) >= (other.time or 0.0):
            newest[tie.array] = tie
    return newest
