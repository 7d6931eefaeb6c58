"""Changes to a working map's frames and regions, and its start from a published calibration."""

from dataclasses import replace

import numpy as np
from numpy.typing import ArrayLike

from soundfix.calibrate.clocks.receipts.radio import Radio
from soundfix.calibrate.solve.partition import NEW, partition
from soundfix.calibrate.state.changes import ChangeLog
from soundfix.calibrate.state.gaps import Gaps
from soundfix.calibrate.state.sim3 import Sim3, tying_of
from soundfix.calibrate.state.working_map.placements import Placements
from soundfix.calibrate.state.working_map.tables import (
    PLACED,
    TRACKED,
    WANDER,
    FrameState,
    Rows,
    site_time_s,
    weather_of,
    write_estimates,
)
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import (
    ARRAY,
    REGION_LETTER,
    Calibration,
    Frame,
    Reason,
    last_numbers,
)
from soundfix.model.tables import joined, recast

# A filter that resumed with no uncertainty would never learn.
_LEAST_CLOCK_SIGMAS = {"offset_sigma_s": 1e-5, "drift_sigma": 1e-9, "wander": WANDER}
_LONG_AGO_S = 3600.0  # So far back a present clock is vague, and the epochs of that time are read instead.


class WorkingMap(Placements):
    """The calibration that the calibrator is still changing.

    A *pass* associates a window of a frame's reports again, and solves the frame from those sounds.
    """

    @classmethod
    def resume(cls, previous: Calibration) -> "WorkingMap":
        """Carry on from a published calibration."""
        working_map = cls(Calibration(noise=previous.noise), changes=ChangeLog(previous.changes))
        working_map.gaps, working_map.last_region = Gaps(previous.gaps), last_numbers(previous)[REGION_LETTER]
        working_map.radio = Radio(previous.radio_delays_s, previous.proven_lag)
        working_map.frame_states = [
            FrameState(frame.scale_sigma, frame, frame.founded_s) for frame in previous.frames
        ]
        working_map.regions = weather_of(previous.regions)
        working_map.know_arrays(len(previous.arrays))
        for name in ARRAY.names or ():
            working_map.arrays[name] = previous.arrays[name]
        reboots = previous.changes[previous.changes["what"] == Reason.REBOOTED]
        np.maximum.at(working_map.arrays["boot_id"], reboots["array"], reboots["first_id"])
        working_map.placements = recast(previous.placements, PLACED)
        working_map.clocks = recast(previous.clocks, TRACKED)
        working_map.placements["id"], working_map.clocks["id"] = (
            np.arange(len(working_map.placements)),
            np.arange(len(working_map.clocks)),
        )
        working_map.next_id = max(len(working_map.placements), len(working_map.clocks))
        working_map.follow_links()
        working_map.radio.links.resume(previous.lags, working_map.radio.usual_s)
        working_map.placements["position_m"] -= working_map.placements["era_shift_m"]
        working_map.placements["shared_covariance_m2"] = working_map.placements["era_shift_m"] = 0
        working_map.placements["shown"] = working_map.placements["inherited"] = True
        working_map.clocks["updated_array_time_s"] = working_map.clocks["reference_array_time_s"]
        timed = working_map.clocks[~working_map.clocks["rough"]]
        heard_s = np.minimum(timed["reference_array_time_s"], timed["until_array_time_s"])
        working_map.gaps.confirm(timed["array"], site_time_s(timed, heard_s))
        working_map.gaps.doubt(previous.unheard["array"], previous.unheard["since_s"])
        for name, least in _LEAST_CLOCK_SIGMAS.items():
            working_map.clocks[name] = np.maximum(working_map.clocks[name], least)
        for index, frame in enumerate(previous.frames):
            working_map.transform(index, tying_of(frame).inverse())
        working_map._update_old_clocks()
        return working_map

    def emptied(self) -> "WorkingMap":
        """Return a working map that knows only what each of these arrays measures."""
        empty = WorkingMap()
        empty.know_arrays(len(self.arrays))
        empty.arrays["sides"] = self.arrays["sides"]
        return empty

    def add_frame(self, frame_state: FrameState, air: Table) -> int:
        """Start a frame with one region, given as a `WEATHER` row, and return that region's row."""
        self.frame_states.append(frame_state)
        air["frame"] = len(self.frame_states) - 1
        return self._add_region(air)

    def split_off(self, rows: Ints, frame_state: FrameState, region: int) -> None:
        """Move some placements to a new frame, which starts with the air of this region."""
        self.placements["region"][rows] = self.add_frame(frame_state, self.regions[[region]])

    def part_frame(self, rows: Ints, now_s: float) -> int:
        """Make some placements a frame of their own, which a pass must bear out. Return their old frame."""
        region = int(np.bincount(self.placements["region"][rows]).argmax())
        old = self.frame_states[frame := int(self.regions["frame"][region])]
        self.split_off(rows, FrameState(old.scale_sigma, founded_s=now_s, lateness=old.lateness), region)
        for name in ("shown", "withheld", "inherited", "tie_sigma_m"):
            self.placements[name][rows] = 0
        self.call_for_passes(len(self.frame_states) - 1, 1, rows)
        return frame

    def absorb_frame(self, frame: int, host: int) -> None:
        """Give a frame's regions to another with the same axes. They are withheld until the seam closes."""
        rows, frame_state = self.frame_of_placements() == frame, self.frame_states[host]
        self.disinherit(rows)
        self.withhold(rows, True)
        self.regions["frame"][self.regions["frame"] == frame] = host
        if self.frame_states[frame].published is not None:
            frame_state.published = None
        if not self.placements["shown"][self.frame_of_placements() == host].any():
            self.regroup(host, anew=True)
        frame_state.seamed = True

    def call_for_passes(self, frame: int, count: int, rows: Ints | None = None) -> None:
        """Make so many passes of a frame due, which also take in the sounds round these placements."""
        self.frame_states[frame].passes_due = count
        if rows is not None:
            self.placements["awaits_pass"][rows] = True

    def open_window(self, frame: int, first_id: int) -> None:
        """Have a frame's next passes read all reports from this id on."""
        self.frame_states[frame].window_id = first_id

    def begin_pass(self, frame: int) -> None:
        """Count one of a frame's passes, which takes in its newcomers."""
        frame_state = self.frame_states[frame]
        frame_state.passes_due, frame_state.num_newcomers = frame_state.passes_due - 1, 0

    def end_pass(self, frame: int, *, was_solved: bool) -> None:
        """Note that a frame is no longer as the linker left it. If unsolved, it gets no more passes."""
        self.frame_states[frame].rough = False
        self.frame_states[frame].passes_due *= was_solved

    def end_passes(self, frame: int) -> None:
        """Hand a frame's clocks to the tracker, and close any seam."""
        own, frame_state = self.frame_of_placements() == frame, self.frame_states[frame]
        self.clocks["fresh"][own[self.clocks["placement"]]] = False
        self.placements["awaits_pass"][own] = False
        self.placements["withheld"][own] &= not frame_state.seamed
        frame_state.seamed, frame_state.window_id = False, None

    def note_newcomers(self, frame: int, count: int) -> None:
        """Count arrays that wait for a frame's next pass."""
        self.frame_states[frame].num_newcomers += count

    def note_refinement(self, frame: int) -> None:
        """Start counting the reports that make a frame's next solve due."""
        self.frame_states[frame].refined_reports = self.mean_reports(frame)

    def note_published(self, frame: int, published: Frame) -> Frame:
        """Keep a frame as it is published, and return that."""
        self.frame_states[frame].published = published
        return published

    def note_faults(self, regions: Rows, faults: Ints | Reason) -> None:
        """Say why arrays of these regions are out of use."""
        self.regions["fault"][regions] = faults

    def restate_paths(self, frame: int, lateness: Floats, crest_share: float) -> None:
        """Take what a solve found of how late onsets are, and of the share of sounds that cross crests."""
        self.frame_states[frame].lateness, self.frame_states[frame].crest_share = lateness, crest_share

    def restate_air(self, regions: Rows, **estimates: ArrayLike) -> None:
        """Write new estimates of some regions' air, by the names of their fields."""
        write_estimates(self.regions, regions, estimates)

    def restate_noise(self, learned: Calibration) -> None:
        """Take the noise laws of a `snapshot` in which they have been learned anew."""
        self.calibration = replace(self.calibration, noise=learned.noise)
        for name in ("direction_scale", "range_scale", "clutter_hz", "retrigger_s"):
            self.placements[name] = learned.placements[name]

    def rescale(self, frame: int, change: Sim3, sigma: float) -> None:
        """Bring a frame to true metres, which leaves its scale with this relative error."""
        self.transform(frame, change)
        self.frame_states[frame].scale_sigma = sigma

    def transform(self, frame: int, change: Sim3) -> None:
        """Move a frame's placements and its air."""
        rows = self.frame_of_placements() == frame
        self.placements[rows] = change.placements(self.placements[rows])
        rows = self.regions["frame"] == frame
        self.regions[rows] = change.air(self.regions[rows])

    def shift_time(self, frame: int, shift_s: float, *, was_right: bool = False) -> None:
        """Add to the site time of everything in a frame.

        If its time `was_right` and has strayed, the segments that ended long ago stay as they are.
        """
        rows = self.frame_of_placements() == frame
        moved = rows[self.clocks["placement"]]
        ended = moved & (self.clocks["until_array_time_s"] < np.inf) & was_right
        ends_s = site_time_s(self.clocks[ended], self.clocks["until_array_time_s"][ended])
        moved[ended] = ends_s > self.arrays["last_received_s"].max() - _LONG_AGO_S
        self.clocks["offset_s"][moved] -= shift_s
        self.placements["from_s"][rows] += shift_s
        self.placements["until_s"][rows] += shift_s
        self.regions["air_time_s"][self.regions["frame"] == frame] += shift_s

    def regroup(self, frame: int, anew: bool = False) -> None:
        """Split the frame's regions that have grown too large, or cut the whole frame `anew`."""
        rows = np.flatnonzero(self.frame_of_placements() == frame)
        before = self.placements["region"][rows]
        after = partition(self.placements["position_m"][rows], np.full(len(rows), NEW) if anew else before)
        for label in np.unique(after) if anew else np.setdiff1d(after, before):
            parent = np.bincount(before[after == label]).argmax()
            self.placements["region"][rows[after == label]] = self._add_region(self.regions[[parent]])

    def skip_region_numbers(self, last: int) -> None:
        """Number new regions above this, which has been published elsewhere."""
        self.last_region = max(self.last_region, last)

    def _add_region(self, air: Table) -> int:
        air["number"] = self.last_region = self.last_region + 1
        self.regions = joined(self.regions, air)
        return len(self.regions) - 1

    def _update_old_clocks(self) -> None:
        """Fill in what release 0.4.0 did not store: the marks of receipt clocks and of present boots."""
        clocks, watched = self.clocks, self.arrays[self.clocks["array"]]
        clocks["rough"] |= self.receipt_clocks()
        present = (clocks["boot"] == watched["boot"]) & (clocks["until_array_time_s"] == np.inf)
        clocks["first_id"][present] = np.maximum(clocks["first_id"], watched["boot_id"])[present]
