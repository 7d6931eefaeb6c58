"""The files that `replay` writes, each JSON Lines."""

from pathlib import Path
from typing import BinaryIO

import msgspec

from soundfix.feed.history import Batch
from soundfix.model.calibration import Calibration, State
from soundfix.site.epochs.calibration_lines import calibration_lines
from soundfix.site.recording import Recording
from soundfix.site.replay import Adopted
from soundfix.store.disk import create

# A large site's epochs are thinned to about this many lines a second, but never below one a minute.
_CALIBRATION_LINES_HZ = 400
_LONGEST_GAP_S = 60.0

_encode_lines = msgspec.json.Encoder().encode_lines


class ResultFolder:
    """Writes locations, calibration, regions, the cold start's steps and the refused lines."""

    def __init__(self, folder: Path, recording: Recording) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._files: dict[str, BinaryIO] = {"regions": (folder / "regions.jsonl").open("wb")}
        # These show where the arrays are. So do locations, since each names the reports behind it.
        for name in ("locations", "calibration", "steps", "rejected"):
            self._files[name] = create(folder / f"{name}.jsonl")
        self._files["rejected"].write(_encode_lines(recording.rejected))
        self._roster = recording.roster
        self._newest = (0, 0.0, Calibration())
        self._written_epoch, self._written_s = 0, 0.0
        self._num_events = 0

    def write(self, output: Batch | Adopted) -> None:
        """Append what the replay has just produced."""
        if isinstance(output, Batch):
            locations = [revision.location for revision in output.revisions]
            self._num_events += sum(location.revision == 1 for location in locations)
            self._files["locations"].write(_encode_lines(locations))
            self._files["regions"].write(_encode_lines(output.regions or ()))
            return
        for step, arrays, positions_m in output.round.steps:
            names = [self._roster.arrays.names[array] for array in arrays.tolist()]
            line = {"published": output.published_s, "step": step, "arrays": names}
            self._files["steps"].write(_encode_lines([line | {"positions": positions_m.round(2).tolist()}]))
        if calibration := output.round.calibration:
            new_frames = calibration.frames != self._newest[2].frames
            gap_s = min(_LONGEST_GAP_S, len(calibration.arrays) / _CALIBRATION_LINES_HZ)
            if new_frames or output.published_s - self._written_s > gap_s:
                self._write_newest()
            self._newest = (output.epoch, output.published_s, calibration)
            if new_frames:
                self._write_newest()

    def summary(self) -> str:
        """Say what was written."""
        epoch, _, calibration = self._newest
        calibrated = (calibration.arrays["state"] == State.CALIBRATED).sum()
        unconfirmed = (calibration.arrays["state"] == State.UNCONFIRMED).sum()
        more = f" and {unconfirmed} more in use but unconfirmed" if unconfirmed else ""
        return (
            f"{calibrated} of {len(self._roster.arrays)} arrays calibrated{more}, "
            f"in {len(calibration.frames)} frame(s), at epoch {epoch}; {self._num_events} events"
        )

    @property
    def calibration(self) -> Calibration:
        """The newest epoch's."""
        return self._newest[2]

    def close(self) -> None:
        """Write the last epoch, and close the files."""
        self._write_newest()
        for file in self._files.values():
            file.close()

    def _write_newest(self) -> None:
        epoch, published_s, calibration = self._newest
        if epoch > self._written_epoch:
            lines = calibration_lines(epoch, published_s, calibration, self._roster)
            self._files["calibration"].write(_encode_lines(lines))
            self._written_epoch, self._written_s = epoch, published_s
