"""What the calibration is waiting for, and where a test sound would help it most.

Both are read from an epoch and the ties, whichever calibrator made it. The spots show roughly where arrays
are, so they are for admins only.
"""

from collections.abc import Mapping, Sequence
from typing import Literal

import msgspec
import numpy as np
from scipy.spatial import KDTree

from soundfix.districts.overview import Overview
from soundfix.model import earth
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import NO_ROW, Frame, State
from soundfix.model.known_sound import KnownSound
from soundfix.model.report import Roster
from soundfix.model.tie import Tie

Lack = Literal["reports", "contact", "map", "places", "headings", "clocks", "confirmation", "joining", "ties"]

_WEIGHTS: dict[Lack, float] = {"places": 1.0, "headings": 1.0, "clocks": 0.5, "confirmation": 0.3}
_HALF_RANGE_M = 700.0  # half the arrays hear a horn or a shot from this far
_FALL_OFF = 6.0  # the chance of hearing is taken as 1 / (1 + (range / half range)^this)
_NEAREST_M = 100.0  # from nearer, a phone's error spoils the bearing
_GRID_M = 200.0  # between the spots that are tried
_MET_SHARE = 0.6  # of an array's need, by one sound that it hears
_PLACED_SHARE = 0.15  # the same for an array with no place, which needs sounds from many spots
_MOST_SPOTS = 3
_MOST_ARRAYS = 2000  # only the neediest are looked at, which bounds the work on a large site
_MAPPING_HZ = 0.1  # At this rate an array has the 45 reports that place it within eight minutes.
_MAPPING = "The first map is being made from {:,.0f} reports a second. It takes a few minutes."
LONGEST_MAPPING_S = 900.0
"""A site should have its first map this long after its first report."""
_STALLED = (
    "Reports have come for {:,.0f} minutes, and have made no map. Check that their times have milliseconds, "
    "and that they are of real sounds. {}"
)

_ADVICE: dict[Lack, str] = {
    "reports": "No array has reported yet. Switch them on, and check the radio and its token.",
    "contact": "Arrays that have stopped reporting: {}. Check their batteries, radios and gateways.",
    "map": "There is no map yet. Enter phone fixes for most of the {} arrays, or make 12 test sounds a km².",
    "places": "Arrays with no place: {}. Each needs a phone fix, or sounds from several spots round it.",
    "headings": "Arrays whose heading is unknown or vague: {}. Each needs to hear a sound or two.",
    "clocks": "Arrays whose clock is only roughly known: {}. Each needs heartbeats, and then a sound.",
    "confirmation": "Arrays that too few sounds have borne out: {}. They are in use meanwhile.",
    "joining": "Arrays outside the largest map: {}. Make sounds between the maps, or tie each by phone.",
    "ties": "Arrays with no latitude and longitude: {}. Their map needs phone fixes of two or more.",
}


class Need(msgspec.Struct, frozen=True):
    """Something that the calibration lacks."""

    lacks: Lack
    arrays: int
    """How many lack it."""
    advice: str
    """The same in a sentence or two, with what would help."""


class Spot(msgspec.Struct, frozen=True, omit_defaults=True, kw_only=True):
    """A place for a test sound. It has a latitude and longitude, or else a place in a frame with no ties."""

    lat: float | None = None
    lon: float | None = None
    frame: str | None = None
    x: float | None = None
    y: float | None = None
    helps: int
    """About how many arrays that need a sound would hear it."""

    def words(self) -> str:
        """Return it as text."""
        place = f"x {self.x:g}, y {self.y:g} in {self.frame}" if self.frame else f"{self.lat}, {self.lon}"
        return f"{place} (heard by about {self.helps} of them)"


class Needs(msgspec.Struct, frozen=True):
    """What one epoch lacks. The lists are empty if it lacks nothing."""

    epoch: int
    waiting_for: list[Need]
    """The most pressing first."""
    test_sounds: list[Spot]
    """The best first. Each allows for those before it."""
    summary: list[str]
    """All of it, as sentences."""


def find_needs(
    epoch: Overview,
    roster: Roster,
    present: Mask,
    ties: Mapping[str, Tie],
    made: Sequence[KnownSound],
    stopped: Mask | np.bool_ = np.False_,
    detections_hz: float = 0.0,
    waited_s: float = 0.0,
) -> Needs:
    """`present` says by array whether it counts, `ties` has its newest, and `made` are the test sounds.

    No sound can help an array that has `stopped`, so it lacks only contact.
    `detections_hz` is the whole site's recent rate, and `waited_s` is how long it has had reports.
    """
    arrays, num_stopped = epoch.padded(len(present)), int((present & stopped).sum())
    num_present, present = int(present.sum()), present & ~stopped
    lacking = {lack: mask & present for lack, mask in _lacking(arrays, epoch.frames).items()}
    counts = {lack: int(mask.sum()) for lack, mask in lacking.items() if mask.any()}
    if not len(placed := np.flatnonzero(arrays["frame"] != NO_ROW)):
        counts = {"map": num_present} if num_present else {"reports": 0}
    if num_stopped:
        counts = {"contact": num_stopped, **counts}
    waiting_for = [Need(lack, count, _ADVICE[lack].format(f"{count:,}")) for lack, count in counts.items()]
    is_busy = "map" in counts and is_enough_to_map(detections_hz, num_present)
    if is_busy and waited_s > LONGEST_MAPPING_S:
        waiting_for[-1] = Need("map", num_present, _STALLED.format(waited_s / 60, waiting_for[-1].advice))
    elif is_busy:
        waiting_for[-1] = Need("map", num_present, _MAPPING.format(detections_hz))
        return Needs(epoch.number, waiting_for, [], [need.advice for need in waiting_for])
    weights = np.max([weight * lacking[lack] for lack, weight in _WEIGHTS.items()], axis=0)
    lat_lon = places_of(epoch, roster, ties, len(present))
    if (known := ~np.isnan(lat_lon[:, 0])).any() and not counts.get("ties", 0) > known.sum():
        spots = _spots_on_earth(lat_lon[known], weights[known], lacking["places"][known], made)
    else:
        spots = _spots_in_frame(arrays[placed], epoch.frames, weights[placed])
    best = [f"A test sound would help most at {'; then at '.join(map(Spot.words, spots))}."] if spots else []
    return Needs(epoch.number, waiting_for, spots, [need.advice for need in waiting_for] + best)


def is_enough_to_map(detections_hz: float, num_arrays: int) -> bool:
    """Return whether reports come so fast that a first map should take only minutes."""
    return detections_hz >= _MAPPING_HZ * num_arrays


def places_of(epoch: Overview, roster: Roster, ties: Mapping[str, Tie], num_arrays: int) -> Floats:
    """Return each array's latitude and longitude: by the epoch, or else by its tie, or else NaN."""
    lat_lon = np.full((num_arrays, 2), np.nan)
    placed = np.flatnonzero(epoch.arrays["frame"][:num_arrays] != NO_ROW)
    lat_lon[placed] = epoch.lat_lon(placed)
    for array in np.flatnonzero(np.isnan(lat_lon[:, 0])).tolist():
        if tie := ties.get(roster.arrays.names[array]):
            lat_lon[array] = tie.lat, tie.lon
    return lat_lon


def _lacking(arrays: Table, frames: Sequence[Frame]) -> dict[Lack, Mask]:
    """Return, for each lack in order of urgency, which `BRIEF` rows have it."""
    placed = arrays["frame"] != NO_ROW
    untied = np.array([*(frame.origin_lat_lon is None for frame in frames), False])[arrays["frame"]]
    return {
        "places": ~placed,
        "joining": untied & (arrays["frame"] != np.bincount(arrays["frame"][placed], minlength=1).argmax()),
        "ties": untied,
        "headings": arrays["vague_heading"],
        "clocks": arrays["vague_clock"],
        "confirmation": arrays["provisional"] | (arrays["state"] == State.UNCONFIRMED),
    }


def _spots_on_earth(
    lat_lon: Floats, weights: Floats, unplaced: Mask, made: Sequence[KnownSound]
) -> list[Spot]:
    """No epoch shows what an array with no place has heard, so the test sounds near it are allowed for."""
    origin_lat, origin_lon = lat_lon[0].round(1).tolist()
    project = earth.projection((origin_lat, origin_lon))
    xy_m = np.column_stack(project(lat_lon[:, 1], lat_lon[:, 0]))
    for sound in made[-_MOST_ARRAYS:] if unplaced.any() else ():
        weights[unplaced] *= 1 - _PLACED_SHARE * _hearing(
            xy_m[unplaced], np.array(project(sound.lon, sound.lat))
        )
    found = [(project(x_m, y_m, inverse=True), helps) for x_m, y_m, helps in _best_spots(xy_m, weights)]
    return [Spot(lat=round(lat, 4), lon=round(lon, 4), helps=helps) for (lon, lat), helps in found]


def _spots_in_frame(placed: Table, frames: Sequence[Frame], weights: Floats) -> list[Spot]:
    if not len(placed):
        return []
    in_largest = placed["frame"] == (largest := int(np.bincount(placed["frame"]).argmax()))
    found = _best_spots(placed["position_m"][in_largest, :2].astype(np.float64), weights[in_largest])
    return [Spot(frame=frames[largest].name, x=x_m, y=y_m, helps=helps) for x_m, y_m, helps in found]


def _best_spots(xy_m: Floats, weights: Floats) -> list[tuple[float, float, int]]:
    """Return the x and y of each spot, and how many needy arrays would hear it."""
    neediest = np.argsort(-weights, kind="stable")[: min(np.count_nonzero(weights), _MOST_ARRAYS)]
    if not len(neediest):
        return []
    xy_m, weights, spots = xy_m[neediest], weights[neediest], []
    around = np.stack(np.meshgrid(*[[-1, 0, 1]] * 2), axis=-1).reshape(-1, 2)
    grid_m = _GRID_M * np.unique((np.round(xy_m / _GRID_M)[:, None] + around).reshape(-1, 2), axis=0)
    pairs = KDTree(grid_m).sparse_distance_matrix(KDTree(xy_m), 2 * _HALF_RANGE_M, output_type="ndarray")
    chances = _hearing(xy_m[pairs["j"]], grid_m[pairs["i"]])
    for _ in range(_MOST_SPOTS):
        best = grid_m[np.bincount(pairs["i"], chances * weights[pairs["j"]]).argmax()]
        hearing = _hearing(xy_m, best)
        spots.append((float(best[0]), float(best[1]), max(round(hearing.sum()), 1)))
        weights = weights * (1 - _MET_SHARE * hearing)
        # A second sound from one spot tells an array's place and tilt nothing new.
        chances = chances * (np.linalg.norm(grid_m[pairs["i"]] - best, axis=1) > 1.5 * _GRID_M)
    return spots


def _hearing(arrays_m: Floats, sound_m: Floats) -> Floats:
    """Return the chance that each array hears a sound, and gets a useful bearing from it."""
    range_m = np.linalg.norm(arrays_m - sound_m, axis=-1)
    return np.asarray((range_m > _NEAREST_M) / (1 + (range_m / _HALF_RANGE_M) ** _FALL_OFF))
