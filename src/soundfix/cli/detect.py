"""`soundfix detect`: an array's audio, turned into reports."""

import pkgutil
import sys
import time
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

import click
import msgspec
import soundfile

from soundfix.cli.logs import log_to_stderr
from soundfix.cli.options import LocalPath, ca_option, trusting
from soundfix.cli.sending import send
from soundfix.client import ClientOptions
from soundfix.detect.audio_files import RAW_FORMATS, open_audio
from soundfix.detect.clips import ClipFolder
from soundfix.detect.detector import BLOCK_S, Classifier, Detector, DetectorOptions
from soundfix.detect.directions import spans
from soundfix.formats.microphones import parse_microphones
from soundfix.formats.times import format_time, parse_time
from soundfix.model.arrays import Floats
from soundfix.model.errors import InputError
from soundfix.model.kinds import kind_key
from soundfix.model.report import Report

_LIVE_S = 60.0  # A site learns a new boot's clock only from reports that come promptly.
_USUAL = DetectorOptions(array="", boot=0, start_s=0.0)


@click.command()
@click.argument("audio", type=click.Path(exists=True, dir_okay=False, allow_dash=True, path_type=Path))
@click.option(
    "--geometry",
    required=True,
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="CSV of x,y,z in metres, a row for each channel.",
)
@click.option("--array", required=True, help="The array's name in its reports.")
@click.option("--raw", type=click.Choice(list(RAW_FORMATS)), help="The audio has no header. Give --rate too.")
@click.option("--rate", type=click.IntRange(1), help="Samples a second, with --raw.")
@click.option(
    "--start", help="The time of the first sample. Default: now for a stream, or by the file's date."
)
@click.option("--boot", type=click.IntRange(0, 2**63 - 1), help="Default: the start in Unix seconds.")
@click.option(
    "--kind", help="The label of every sound, or if it is gunshot, of every bang. Default: as it sounds."
)
@click.option("--lasting-kind", help="Another label for sounds that go on, such as chainsaw.")
@click.option("--classifier", metavar="MODULE:FUNCTION", help="Your function from audio and rate to a label.")
@click.option("--keep-clips", type=LocalPath(file_okay=False), help="Keep each sound's audio in this folder.")
@click.option(
    "--clips-mb",
    type=click.IntRange(1),
    default=1000,
    show_default=True,
    help="The most that those clips may take. The oldest make room.",
)
@click.option(
    "--threshold-db",
    type=click.FloatRange(6, 80),
    default=_USUAL.threshold_db,
    show_default=True,
    help="How far a bang must stand above the background.",
)
@click.option(
    "--full-scale-db",
    type=click.FloatRange(0, 200),
    default=_USUAL.full_scale_db,
    show_default=True,
    help="The sound pressure level of a sine at full scale.",
)
@click.option("--temperature", "temperature_c", type=click.FloatRange(-60, 60), help="The air's usual °C.")
@click.option(
    "--lasting-every",
    "lasting_every_s",
    type=click.FloatRange(0.5),
    default=_USUAL.lasting_every_s,
    show_default=True,
    help="Seconds between the reports of a sound that goes on.",
)
@click.option(
    "--heartbeat",
    "heartbeat_s",
    type=click.FloatRange(0),
    default=_USUAL.heartbeat_s,
    show_default=True,
    help="Seconds between heartbeats; 0 for none.",
)
@click.option(
    "--to", "urls", multiple=True, help="Send to this node; repeat for more. Default: standard output."
)
@click.option("--token", envvar="SOUNDFIX_TOKEN", show_envvar=True, help="A device token, with --to.")
@ca_option
def detect(
    audio: Path,
    geometry: Path,
    raw: str | None,
    rate: int | None,
    start: str | None,
    boot: int | None,
    kind: str | None,
    lasting_kind: str | None,
    classifier: str | None,
    keep_clips: Path | None,
    clips_mb: int,
    urls: tuple[str, ...],
    token: str | None,
    ca: Path | None,
    **chosen: Any,
) -> None:
    """Find the sounds in AUDIO, a WAV or FLAC file or - for a live stream, and report each."""
    if (raw is None) != (rate is None):
        raise click.UsageError("--raw and --rate go together")
    if urls and not token:
        raise click.UsageError("--to needs a device token, in --token or SOUNDFIX_TOKEN")
    microphones_m = _read_geometry(geometry)
    is_of_bangs = kind_key(kind) == "gunshot"  # No sound that goes on is a shot.
    for label in (kind, lasting_kind):
        _check_names(chosen["array"], "other" if label is None else label)
    own = _load_classifier(classifier) if classifier else None
    options = replace(
        _USUAL,
        kind=own or kind or _USUAL.kind,
        lasting_kind=own or lasting_kind or (None if is_of_bangs else kind) or _USUAL.lasting_kind,
        keep_clip=ClipFolder(keep_clips, clips_mb * 10**6, _warn).keep if keep_clips else None,
        **chosen,
    )
    with open_audio(audio, raw, rate, len(microphones_m), _warn) as (file, length_s):
        if start:
            start_s = parse_time(start)
        elif audio.is_file():
            # A recorder closes its file as the audio ends. The same file then always gives the same reports.
            start_s = audio.stat().st_mtime - length_s
        else:
            start_s = time.time()
        if urls and boot is None and audio.is_file() and start_s + length_s < time.time() - _LIVE_S:
            raise InputError(
                f"{audio} ended at {format_time(start_s + length_s)}, so the site cannot learn its clock. "
                "Use `soundfix replay`, or give the --boot under which this array was reporting then"
            )
        options = replace(options, start_s=start_s, boot=max(int(start_s), 0) if boot is None else boot)
        batches = _detect(file, Detector(microphones_m, file.samplerate, options))
        if urls and token:
            log_to_stderr("detect")
            batches = map(_with_ages, batches) if audio.is_file() else batches
            send(batches, urls, token, ClientOptions(tls=trusting(ca)), is_live=not audio.is_file())
        else:
            for batch in batches:
                click.echo(msgspec.json.Encoder().encode_lines(batch), nl=False)


def _warn(text: str) -> None:
    click.echo(text, err=True)


def _read_geometry(path: Path) -> Floats:
    try:
        microphones_m = parse_microphones(path.read_bytes())
    except InputError as error:
        raise InputError(f"{path}: {error}") from None
    if not len(microphones_m):
        raise InputError(f"{path} lists no microphone")
    if spans(microphones_m) < 2:
        _warn("Directions need three microphones that are not in a line, so there will be none.")
    return microphones_m


def _check_names(array: str, kind: object) -> None:
    try:
        msgspec.convert(
            {"array": array, "boot": 0, "seq": 0, "time": 0, "reliability": 0, "kind": kind}, Report
        )
    except msgspec.ValidationError as error:
        raise InputError(f"the array {array!r} cannot report the kind {kind!r}: {error}") from None


def _load_classifier(name: str) -> Classifier:
    sys.path.append(str(Path.cwd()))
    try:
        classify = pkgutil.resolve_name(name)
    except (ImportError, AttributeError, ValueError) as error:
        raise InputError(f"--classifier {name} cannot be loaded: {error}") from None
    if not callable(classify):
        raise InputError(f"--classifier {name} is not a function: give it as MODULE:FUNCTION")

    def checked(samples: Floats, rate_hz: int) -> str | None:
        if (label := classify(samples, rate_hz)) is None:
            return None
        _check_names("array", str(label))
        return str(label)

    return checked


def _detect(file: soundfile.SoundFile, detector: Detector) -> Iterator[list[Report]]:
    named = set[int]()
    try:
        while len(samples := file.read(round(BLOCK_S * file.samplerate), "float32", always_2d=True)):
            if reports := detector.take(samples):
                yield reports
                for channel in sorted(detector.deaf_channels - named):
                    named.add(channel)
                    _warn(f"Channel {channel + 1} does not hear what the others do: check its microphone.")
    except soundfile.LibsndfileError as error:
        raise InputError(f"the audio is damaged: {error.error_string}") from None
    yield detector.finish()


def _with_ages(reports: list[Report]) -> list[Report]:
    """The site would otherwise take a recording's sounds for live ones, heard by a clock that is slow."""
    now_s = time.time()
    return [msgspec.structs.replace(each, age_s=round(max(now_s - each.time, 0.0), 3)) for each in reports]
