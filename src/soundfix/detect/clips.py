"""Keeps each sound's audio on the array, under its report's identity, for a person to listen to."""

import io
import re
from collections import deque
from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryFile

import msgspec
import numpy as np
import soundfile

from soundfix.model.arrays import Floats
from soundfix.model.errors import InputError
from soundfix.model.report import Report

_MARK = "soundfix clip"
_HEADER_BYTES = 256
_PART = ".clip.part"


class ClipFolder:
    """Its clips, of this run and of earlier ones, never take more than `most_bytes`.

    The oldest clips of the kind `other` make room first, so that a night of frogs does not push out a shot.
    A clip that cannot be written is given up, since the report matters more.
    """

    def __init__(self, folder: Path, most_bytes: int, warn: Callable[[str], None]) -> None:
        self._folder, self._most_bytes, self._warn = folder, most_bytes, warn
        self._others, self._alarms = deque[tuple[Path, int]](), deque[tuple[Path, int]]()
        self._num_bytes, self._is_failing = 0, False
        try:
            folder.mkdir(parents=True, exist_ok=True)
            TemporaryFile(dir=folder).close()
        except OSError as error:
            raise InputError(f"clips cannot be kept in {folder}: {error.strerror}") from None
        found = [(path.stat(), path) for path in folder.glob("*_*_*_*.wav") if _is_clip(path)]
        for status, path in sorted(found, key=lambda each: each[0].st_mtime_ns):
            self._queue(path).append((path, status.st_size))
            self._num_bytes += status.st_size
        self._make_room(0, self._others, self._alarms)

    def keep(self, report: Report, samples: Floats, rate_hz: int) -> None:
        """Write (samples, channels) as ARRAY_BOOT_SEQ_KIND.wav."""
        array, kind = _escaped(report.array), _escaped(report.kind).replace("_", "%5F")
        path, wave = self._folder / f"{array}_{report.boot}_{report.seq}_{kind}.wav", io.BytesIO()
        with soundfile.SoundFile(wave, "w", rate_hz, samples.shape[1], "PCM_24", format="WAV") as file:
            file.software, file.comment = _MARK, msgspec.json.encode(report).decode()
            file.write(np.clip(samples, -1, 1))
        queue, size = self._queue(path), wave.getbuffer().nbytes
        try:
            if size > self._most_bytes:
                raise OSError(0, f"one takes {size / 1e6:.1f} MB, which is more than all may")
            if not path.exists() and self._make_room(size, self._others, queue):
                (self._folder / _PART).write_bytes(wave.getbuffer())
                (self._folder / _PART).replace(path)
                queue.append((path, size))
                self._num_bytes, self._is_failing = self._num_bytes + size, False
        except OSError as error:
            if not self._is_failing:
                self._warn(f"Clips cannot be kept in {self._folder}, but reports go on: {error.strerror}")
            self._is_failing = True

    def _queue(self, path: Path) -> deque[tuple[Path, int]]:
        return self._others if path.stem.endswith("_other") else self._alarms

    def _make_room(self, size: int, *queues: deque[tuple[Path, int]]) -> bool:
        for queue in queues:
            while queue and self._num_bytes + size > self._most_bytes:
                queue[0][0].unlink(missing_ok=True)
                self._num_bytes -= queue.popleft()[1]
        return self._num_bytes + size <= self._most_bytes


def _escaped(name: str) -> str:
    return re.sub(r"[^\w-]", lambda match: "".join(f"%{byte:02X}" for byte in match[0].encode()), name)


def _is_clip(path: Path) -> bool:
    """A recorder's files may have like names, and must never be deleted."""
    with path.open("rb") as file:
        return _MARK.encode() in file.read(_HEADER_BYTES)
