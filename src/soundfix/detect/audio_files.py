"""Opens audio, also where its header does not give its true length.

A recorder writes the length when it closes its file, so one whose battery dies leaves a length that is too
short. A WAV's length wraps round at 4 GiB, and a FLAC that was written to a pipe has none.
"""

import contextlib
import io
import itertools
import mmap
import struct
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
import soundfile

from soundfix.model.errors import InputError

RAW_FORMATS = {"s16le": "PCM_16", "s24le": "PCM_24", "s32le": "PCM_32", "f32le": "FLOAT"}
_SAMPLE_BYTES = {"PCM_U8": 1, "PCM_S8": 1, "PCM_16": 2, "PCM_24": 3, "PCM_32": 4, "FLOAT": 4, "DOUBLE": 8}
_UNKNOWN_FRAMES = 2**63 - 1  # libsndfile gives this for a FLAC with no length.
_CHUNK = struct.Struct("<4sI")
_MOST_TAG_BYTES = 1024  # Some programs append a tag that is no chunk. Audio this short holds no sound.
_MOST_METADATA_BYTES = 1 << 20
_JOINT_FRAMES = 32  # A sound seldom begins within so few.
_MOST_LEAP = 8.0
# An AudioMoth puts 32 samples of +1 or -1 and 224 zeros in the place of each quiet stretch. They count its
# length, lowest bit first, so the last of the 32 are -1.
_SKIP_END = struct.pack("<228h", *[-1] * 4, *[0] * 224)
_SKIP_START = struct.Struct("<28h")
_COUNTED_FRAMES = 1 << 16  # So many are read at a time.


class _Unseekable(soundfile.SoundFile):  # type: ignore[misc]
    """`soundfile` seeks after each read, which fails at the end of a FLAC with no length."""

    def seekable(self) -> bool:
        return False


class _Samples(io.FileIO):
    """A file from some byte on."""

    def __init__(self, path: Path, start: int) -> None:
        super().__init__(path)
        self._start = super().seek(start)

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        return super().seek(offset + self._start * (whence == io.SEEK_SET), whence) - self._start

    def tell(self) -> int:
        return super().tell() - self._start


@contextlib.contextmanager
def open_audio(
    path: Path, raw: str | None, rate_hz: int | None, num_channels: int, say: Callable[[str], None]
) -> Iterator[tuple[soundfile.SoundFile, float]]:
    """Give all the audio of a file, or of standard input for `-`, and a file's length in seconds."""
    layout = (rate_hz, num_channels, RAW_FORMATS[raw], "LITTLE", "RAW") if raw else ()
    with contextlib.ExitStack() as stack:
        audio = stack.enter_context(_open(path, layout))
        if audio.channels != num_channels:
            raise InputError(
                f"{path} has {audio.channels} channels, but --geometry has {num_channels} microphones"
            )
        if raw or not path.is_file():
            yield audio, audio.frames / audio.samplerate
        elif audio.frames == _UNKNOWN_FRAMES:
            yield stack.enter_context(_Unseekable(path)), _count_frames(path) / audio.samplerate
        else:
            _refuse_triggered(path, audio)
            if start := _start_if_unfinished(path, audio, say):
                audio = stack.enter_context(_open_from(path, start, audio))
            yield audio, audio.frames / audio.samplerate


def _open(path: Path, layout: tuple[Any, ...]) -> soundfile.SoundFile:
    try:
        return soundfile.SoundFile(sys.stdin.fileno() if str(path) == "-" else path, "r", *layout)
    except soundfile.LibsndfileError as error:
        raise InputError(
            f"{path} cannot be read as audio: {error.error_string} With no header, give --raw."
        ) from None
    except TypeError:
        raise InputError(f"{path} has no header: give --raw and --rate") from None


def _refuse_triggered(path: Path, audio: soundfile.SoundFile) -> None:
    if (audio.format, audio.subtype, audio.channels) != ("WAV", "PCM_16", 1):
        return
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
        at = _SKIP_START.size
        while (at := data.find(_SKIP_END, at + 1)) > 0:
            if set(_SKIP_START.unpack_from(data, at - _SKIP_START.size)) == {-1, 1}:
                raise InputError(
                    f"{path} is a triggered recording, which leaves out its quiet stretches, so its sounds "
                    "would get wrong times: first expand it with the AudioMoth Configuration App"
                )


def _count_frames(path: Path) -> int:
    try:
        with _Unseekable(path) as audio:
            return sum(
                itertools.takewhile(
                    bool, (len(audio.read(_COUNTED_FRAMES, "int16")) for _ in itertools.count())
                )
            )
    except soundfile.LibsndfileError as error:
        raise InputError(f"the audio is damaged: {error.error_string}") from None


def _start_if_unfinished(path: Path, audio: soundfile.SoundFile, say: Callable[[str], None]) -> int | None:
    """Return where the samples of a WAV begin, if they go on past the length that it states."""
    if audio.subtype not in _SAMPLE_BYTES:
        return None
    size = path.stat().st_size
    with path.open("rb") as file:
        if file.read(4) == b"RIFF":
            starts, end = _chunks(file, size)
            start = starts.get(b"data") if size - end > _MOST_TAG_BYTES else None
            return start if start and _runs_on(path, start, audio, say) else None
    if size - audio.frames * audio.channels * _SAMPLE_BYTES[audio.subtype] > _MOST_METADATA_BYTES:
        raise InputError(f"{path} is longer than its header says, as if its recorder had never closed it")
    return None


@contextlib.contextmanager
def _open_from(path: Path, start: int, audio: soundfile.SoundFile) -> Iterator[soundfile.SoundFile]:
    layout = audio.samplerate, audio.channels, audio.subtype, "LITTLE", "RAW"
    with _Samples(path, start) as samples, soundfile.SoundFile(samples, "r", *layout) as whole:
        yield whole


def _runs_on(path: Path, start: int, audio: soundfile.SoundFile, say: Callable[[str], None]) -> bool:
    """Return whether the bytes after the stated end are more audio. Other data makes the level leap."""
    if audio.frames < _JOINT_FRAMES:
        return True
    with _open_from(path, start, audio) as whole:
        whole.seek(audio.frames - _JOINT_FRAMES)
        before, after = (np.abs(np.diff(whole.read(_JOINT_FRAMES), axis=0)).mean() for _ in range(2))
    if after <= _MOST_LEAP * before:
        return True
    say(
        f"{path} is read only to the end that its header states, at {audio.frames / audio.samplerate:.1f} s, "
        "since the bytes after that do not continue its audio."
    )
    return False


def _chunks(file: BinaryIO, size: int) -> tuple[dict[bytes, int], int]:
    """Return where the body of each chunk of a RIFF file starts, and where the last one ends."""
    starts, end = dict[bytes, int](), file.seek(len(b"RIFF....WAVE"))
    while len(head := file.read(_CHUNK.size)) == _CHUNK.size:
        name, length = _CHUNK.unpack(head)
        if name.startswith(b"ID3"):  # Taggers append this with no chunk round it.
            return starts, size
        if name != b"data" and not (
            name.isascii() and name.decode().isprintable() and file.tell() + length <= size
        ):
            break
        starts[name] = file.tell()
        end = file.seek(length + length % 2, io.SEEK_CUR)
    return starts, end
