"""Takes faulty placements out of use, and keeps them out until they are repaired, solved again or parted."""

from collections.abc import Callable

import numpy as np

from soundfix.calibrate.mapping.build_problem import SHOWN_OBSERVATIONS
from soundfix.calibrate.mapping.reassociate import Area
from soundfix.calibrate.mapping.solve_scheduler import SolveScheduler
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.validate.bodies import part
from soundfix.calibrate.validate.grouping import MIN_GROUP_ARRAYS
from soundfix.calibrate.validate.record import Record
from soundfix.model.arrays import Ints, Mask
from soundfix.model.calibration import NO_ROW, Reason

ONSET_MARGIN_S = 4.0  # a change is dated by sounds some seconds apart, and tends to be dated early
# The strain round a cut reaches about two rings of arrays, or this share of the RMS radius of a larger group.
_STRAINED_M = 500.0
_STRAINED_RADII = 0.9
UNREPAIRED_REPORTS = 40  # the repairer has tried an array's old place and the ground round it by then
_GRACE_REPORTS = 20  # So many must follow the finding, since a backlog brings the rest before any try.
_MOST_FAILURES = 3


class Remedies:
    """`forget` is given the rows of the placements that are taken out, whose trials no longer count."""

    def __init__(
        self,
        working_map: WorkingMap,
        intake: Intake,
        evidence: SoundReservoir,
        solve_scheduler: SolveScheduler,
        record: Record,
        forget: Callable[[Ints], None],
    ) -> None:
        self._working_map, self._intake, self._evidence = working_map, intake, evidence
        self._solve_scheduler, self._record, self._forget = solve_scheduler, record, forget
        self._loose: list[Ints] = []
        """The ids of each group of placements that is to be parted from its frame."""
        self._strained: dict[int, Ints] = {}
        """By frame: the ids of the placements round such groups and in deaf districts, until it is solved."""

    def release_solved(self) -> None:
        """Stop withholding the placements of the frames that have been solved since."""
        waiting = self._solve_scheduler.hastened_frames()
        self._strained = {frame: ids for frame, ids in self._strained.items() if frame in waiting}

    def in_doubt(self) -> Mask:
        """Return the placements that must not be published, although their frames still hold them."""
        strained = np.concatenate([[NO_ROW], *self._strained.values()])
        return self.is_loose() | np.isin(self._working_map.placements["id"], strained)

    def is_loose(self) -> Mask:
        return np.isin(self._working_map.placements["id"], np.concatenate([[NO_ROW], *self._loose]))

    def find_afresh(self, arrays: Ints, changed_s: float) -> None:
        """End some arrays' placements, and have them sought by their next reports alone."""
        self.withdraw(self._working_map.arrays["placement"][arrays], changed_s, Reason.DOUBLED)
        self._working_map.unplace(arrays, changed_s, self._intake.last_id + 1, Reason.DOUBLED)

    def loosen(self, rows: Ints, fault: Reason) -> None:
        """Ended placements stay behind, since no sound could show them again in a new frame."""
        self._take_out(rows, fault)
        rows = rows[self._working_map.placements["until_s"][rows] == np.inf]
        self._loose.append(self._working_map.placements["id"][rows])

    def withdraw(self, rows: Ints, changed_s: float, fault: Reason) -> None:
        working_map = self._working_map
        arrays = self._take_out(rows, fault)
        since_s = changed_s - ONSET_MARGIN_S
        since_id = self._intake.first_id_after(changed_s + 2 * ONSET_MARGIN_S)
        timed = arrays[working_map.arrays["clock"][arrays] != NO_ROW]
        self._intake.end_segments(timed, changed_s, since_id, fault)
        self._evidence.forget_reports(working_map.placements["id"][rows], since_s)
        # The sounds that they have located since would bear their old clocks out.
        area = Area.around(working_map.placements[rows], working_map.half_range_m)
        frame = working_map.frame_of_placements()[rows[0]]
        self._evidence.forget_landmarks(frame, lambda found: (found["time_s"] > since_s) & area.holds(found))

    def strained_by(self, rows: Ints, frame: int) -> Mask:
        """Return, by array, whether it is of these placements or near them."""
        working_map = self._working_map
        radius_m = float(np.linalg.norm(working_map.placements["position_m"][rows, :2].std(axis=0)))
        near = working_map.arrays_near(self.arrays_of(rows), max(_STRAINED_M, _STRAINED_RADII * radius_m))
        return np.asarray(near & (working_map.frame_of_arrays() == frame))

    def withhold_round(self, rows: Ints, frame: int) -> None:
        """A crack strains the map on both its banks, and a stretch has no sharp edge to be cut along."""
        working_map, near = self._working_map, self.strained_by(rows, frame)
        self._record.note_fault(np.flatnonzero(near), Reason.DOUBLED)
        self.withhold_until_solved(np.setdiff1d(working_map.arrays["placement"][near], rows), frame)

    def withhold_until_solved(self, rows: Ints, frame: int) -> None:
        ids = self._working_map.placements["id"][rows]
        self._strained[frame] = np.union1d(self._strained.get(frame, ids), ids)

    def reshape(self, now_s: float) -> bool:
        """Part the loose groups, and end what is past repair. Return whether there was any of either."""
        working_map, loose, self._loose = self._working_map, self._loose, []
        lost = (self._record.entries["fault"] != Reason.NONE) & (working_map.arrays["clock"] == NO_ROW)
        lost &= working_map.arrays["num_reports"] - working_map.arrays["since_reports"] >= UNREPAIRED_REPORTS
        lost &= working_map.arrays["num_reports"] - self._record.entries["failed_reports"] >= _GRACE_REPORTS
        lost &= working_map.arrays["placement"] != NO_ROW
        dropped = np.isin(np.arange(len(working_map.placements)), working_map.arrays["placement"][lost])
        dropped &= ~working_map.placements["shown"]
        working_map.vacate(np.flatnonzero(lost))
        for rows in filter(
            len, (np.flatnonzero(np.isin(working_map.placements["id"], ids)) for ids in loose)
        ):
            part(rows, working_map, self._evidence, now_s)
            if hopeless := self._record.num_failures(self.arrays_of(rows)) >= _MOST_FAILURES:
                working_map.gaps.open(self.arrays_of(rows))
            dropped[rows] |= hopeless or len(rows) < MIN_GROUP_ARRAYS
        if dropped.any():
            working_map.drop(dropped, now_s)
        return bool(loose or lost.any())

    def arrays_of(self, rows: Ints) -> Ints:
        """Return the arrays whose present placements are among these."""
        return np.flatnonzero(np.isin(self._working_map.arrays["placement"], rows))

    def _take_out(self, rows: Ints, fault: Reason) -> Ints:
        self._record.note_failure(arrays := self.arrays_of(rows))
        self._record.note_fault(arrays, fault)
        self._forget(rows)
        # A map that has failed in one place may be bent in others, so what was inherited soon gives way.
        frames, placements = self._working_map.frame_of_placements(), self._working_map.placements
        inherited = placements["inherited"] & (frames == frames[rows[0]])
        self._working_map.restate_placements(inherited, num_observations=SHOWN_OBSERVATIONS)
        self._solve_scheduler.refine_soon(int(frames[rows[0]]))
        return arrays
