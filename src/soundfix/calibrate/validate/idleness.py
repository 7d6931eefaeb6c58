"""Asks for a second opinion on a frame that explains hardly any of its reports, and so holds no trials."""

import numpy as np

from soundfix.calibrate.link.streams import MAX_REPORTS
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.weather import swamped
from soundfix.calibrate.validate.record import Record
from soundfix.calibrate.validate.remedies import Remedies
from soundfix.calibrate.validate.second_opinion import Opinion, second_opinion
from soundfix.model.calibration import NO_ROW, Reason

# A frame is idle while under this share of its reports are explained. It gets a second opinion at so many
# reports an array, and each time that they have doubled, or have filled the linker's window anew.
_IDLE_SHARE = 0.1
_IDLE_REPORTS = 45
_SURE_REPORTS = 5  # a wrong map seldom matches so many by chance in a quiet round


class Idleness:
    """Give it all that the tracker has heard whole."""

    def __init__(self, working_map: WorkingMap, intake: Intake, record: Record, remedies: Remedies) -> None:
        self._working_map, self._intake, self._record, self._remedies = working_map, intake, record, remedies
        self._idle: dict[int, tuple[float, int, int]] = {}
        """By frame: since when it has been idle, its reports since, and how many an array must send."""

    def count(self, heard: Association, trusted: Association) -> None:
        frames, count = self._working_map.frame_of_arrays() + 1, len(self._working_map.frame_states) + 1
        calm = heard.reports[~swamped(heard, self._working_map)]
        sent, matched = (
            np.bincount(frames[each["array"]], minlength=count)[1:] for each in (calm, trusted.reports)
        )
        for frame in np.flatnonzero(sent).tolist():
            since_s, num_sent, wanted = self._idle.pop(frame, (calm["received_s"][0], 0, _IDLE_REPORTS))
            # On a large and quiet site, the false reports alone outnumber a sound's ten times over.
            clutter_hz = self._working_map.placements["clutter_hz"][self._working_map.members(frame)].sum()
            num_false = clutter_hz * np.ptp(calm["received_s"]) * (matched[frame] >= _SURE_REPORTS)
            if matched[frame] < _IDLE_SHARE * (sent[frame] - num_false):
                self._idle[frame] = since_s, num_sent + sent[frame], wanted

    def doubt_frames(self, effort: Effort) -> None:
        """Right places get one chance with new clocks, as after a step, before they count as a fault."""
        working_map, intake = self._working_map, self._intake
        for frame, (since_s, num_sent, wanted) in list(self._idle.items()):
            arrays = np.flatnonzero(
                (working_map.frame_of_arrays() == frame) & (working_map.arrays["clock"] != NO_ROW)
            )
            if not num_sent > wanted * len(arrays) > 0:
                continue
            self._idle[frame] = since_s, num_sent, wanted + min(wanted, MAX_REPORTS)
            first_id = intake.first_id_after(since_s)
            if (
                opinion := second_opinion(arrays, first_id, working_map, intake, effort)
            ) == Opinion.NOTHING_AGAINST:
                continue
            del self._idle[frame]
            if opinion == Opinion.MISTIMED and not self._record.num_failures(arrays):
                self._record.note_failure(arrays)
                intake.end_segments(arrays, since_s, first_id)
            else:
                self._remedies.withdraw(working_map.members(frame), since_s, Reason.UNEXPLAINED)
