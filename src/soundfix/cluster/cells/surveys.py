"""What a cell tells the planner of its ground: where the arrays that it has placed are, and how busy."""

import asyncio
import math
import time
import zlib
from collections.abc import Sequence

import msgspec
import numpy as np

from soundfix.calibrate.surveyed.survey_map import is_surveyed
from soundfix.cluster.serving.calls import Call, Calls
from soundfix.cluster.serving.replica import Replica
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.calibration import NO_ROW, Calibration, Reason, State
from soundfix.site.epoch import Epoch
from soundfix.store.archive import Archive
from soundfix.store.cells import GROUND_KEY

_TABLES = ("regions", "arrays", "placements")
# A survey is kept for about a hundred times as long as it takes to make.
_FRESH_S_PER_ARRAY = 3e-4
# From a sound's first array to nearly all that hear it, or whose silence counts.
_MARGIN_HALF_RANGES = 2.0
# A margin is rounded up to this, so that the grounds need not follow every new estimate of the range.
_MARGIN_STEP_M = 100.0
_ELSEWHERE = (Reason.MOVED, Reason.RESIDUALS)
_POINT = np.dtype(
    [("ground_m", "<f8", 2), ("frame", "<i4"), ("count", "<f4"), ("present", "?"), ("lost", "?")]
)


class Survey(msgspec.Struct, frozen=True):
    """Every array that a cell has ever placed, where it last was. Surveys do not share their axes."""

    epoch: int = 0
    digest: int = 0
    """Stays the same until an array is placed, moved or lost, a frame is renamed, or the margin changes."""
    margin_m: float = 0.0
    """How far beyond its own arrays a cell must read."""
    names: list[str] = []
    points: bytes = b""
    from_ties: bool = False
    """Whether the map still rests on the ties alone. A cell has none, so it could not carry on from it."""

    @property
    def ground_m(self) -> Floats:
        """(n, 2): positions on one plane, on which different frames lie far apart."""
        return np.asarray(np.frombuffer(self.points, _POINT)["ground_m"])

    @property
    def frames(self) -> Ints:
        """By array: a number for its frame."""
        return np.asarray(np.frombuffer(self.points, _POINT)["frame"])

    @property
    def counts(self) -> Floats:
        """By array: how many of its reports the cell has stored."""
        return np.asarray(np.frombuffer(self.points, _POINT)["count"], np.float64)

    @property
    def present(self) -> Mask:
        """By array: whether it is still where it was placed."""
        return np.asarray(np.frombuffer(self.points, _POINT)["present"])

    @property
    def lost(self) -> Mask:
        """By array: whether it misses the sounds round that place, as if it had been carried away."""
        return np.asarray(np.frombuffer(self.points, _POINT)["lost"])


def take_survey(number: int, calibration: Calibration, names: Sequence[str], counts: Ints) -> Survey:
    """Return the survey of an epoch, given the name and the number of reports of each array of the roster."""
    placements = calibration.placements
    if not len(placements):
        return Survey(number)
    latest_first = np.argsort(-placements["until_s"], kind="stable")
    arrays, firsts = np.unique(placements["array"][latest_first], return_index=True)
    rows = latest_first[firsts]
    points = np.zeros(len(arrays), _POINT)
    points["ground_m"] = Epoch(number, calibration).ground_m[rows]
    points["frame"] = calibration.regions["frame"][placements["region"][rows]]
    points["count"] = counts[arrays]
    known = calibration.arrays[arrays]
    points["lost"] = (known["state"] == State.SUSPECT) & np.isin(known["reason"], _ELSEWHERE)
    points["present"] = (known["placement"] != NO_ROW) & ~points["lost"]
    reach_m = _MARGIN_HALF_RANGES * float(calibration.noise.half_range_m.max())
    margin_m = _MARGIN_STEP_M * float(np.ceil(reach_m / _MARGIN_STEP_M))
    from_ties = is_surveyed(calibration)
    outline = [margin_m, from_ties, [frame.name for frame in calibration.frames]]
    outline += [column.tobytes() for column in (arrays, placements["from_s"][rows], points["present"])]
    digest = zlib.crc32(msgspec.msgpack.encode(outline))
    return Survey(
        number, digest, margin_m, [names[array] for array in arrays.tolist()], points.tobytes(), from_ties
    )


class Standing(msgspec.Struct, frozen=True):
    """How a cell stands."""

    survey: Survey | None
    """None if the planner has it already."""
    ground_checksum: int
    num_reports: int
    """All that it has stored, its margin's too."""


class GetSurvey(Call[Standing]):
    """To a cell, from a planner that has its survey of this digest."""

    patience_s, timeout_s = 2.0, 10.0
    digest: int | None


def checksum(ground: bytes | None) -> int:
    """Return a summary of the setting that holds a cell's ground, which is 0 only if it has none."""
    return 0 if ground is None else 1 + zlib.crc32(ground)


class Surveyor:
    """Answers for one replica. It does nothing unless it is asked."""

    def __init__(self, calls: Calls, replica: Replica) -> None:
        self._ledger, self._archiver = replica.ledger, replica.archiver
        self._survey, self._fresh_until_s = Survey(), -math.inf
        self._lock = asyncio.Lock()
        calls.add(GetSurvey, self._answer)

    async def _answer(self, request: GetSurvey) -> Standing:
        async with self._lock:
            epoch = self._archiver.stored.stored_epoch
            if epoch != self._survey.epoch and time.monotonic() >= self._fresh_until_s:
                calibration = await self._archiver.read(Archive.calibration, epoch, _TABLES, slow=True)
                names, counts = self._ledger.roster.arrays.names, self._ledger.report_counts()
                self._survey = await asyncio.to_thread(take_survey, epoch, calibration, names, counts)
                self._fresh_until_s = time.monotonic() + _FRESH_S_PER_ARRAY * len(self._survey.names)
        survey = None if self._survey.digest == request.digest else self._survey
        ground = self._ledger.setting(GROUND_KEY).value
        return Standing(survey, checksum(ground), self._ledger.state.next_report_id)
