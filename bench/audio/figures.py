"""Figures of `soundfix detect`: `python -m bench.audio.figures [--real AUDIO PULSES]`."""

import argparse
import json
import time
from datetime import datetime
from pathlib import Path

import numpy as np
import pyroomacoustics
import soundfile

from bench.audio import render
from soundfix.detect.detector import Detector, DetectorOptions

NOISE = 1e-3
SHOT_AT_1_M = 60.0  # about 146 dB at the peak, over a background of 50 dB
SAW_AT_1_M = 0.8  # about 108 dB


def detect(audio, microphones_m, rate_hz, **options):
    chosen = DetectorOptions(**{"array": "a", "boot": 1, "start_s": 0.0, "heartbeat_s": 0} | options)
    detector = Detector(microphones_m, rate_hz, chosen)
    return detector.take(audio) + detector.finish()


def degrees_between(one, other):
    return np.degrees(np.arccos(np.clip(np.dot(one, other) / np.linalg.norm(other), -1, 1)))


def azimuth_error_deg(doa, toward):
    return abs(np.degrees(np.angle(complex(*doa[:2]) / complex(*toward[:2]))))


def in_room(microphones_m, rate_hz, reverberation_s, snr_db, rng):
    """Return a shot's audio in a hall, its arrival and its direction. The ratio is of its first 10 ms."""
    size_m = rng.uniform([15, 12, 6], [30, 25, 10])
    absorption, order = pyroomacoustics.inverse_sabine(reverberation_s, size_m)
    material = pyroomacoustics.Material(absorption)
    room = pyroomacoustics.ShoeBox(size_m, rate_hz, materials=material, max_order=min(order, 12))
    centre_m, source_m = size_m * rng.uniform(0.25, 0.45, 3), size_m * rng.uniform([0.6, 0.1, 0.3], 0.9)
    room.add_source(source_m, signal=render.shot(rate_hz, rng), delay=1.0)
    room.add_microphone_array((centre_m + microphones_m).T)
    room.simulate()
    lag_s = pyroomacoustics.constants.get("frac_delay_length") // 2 / rate_hz
    arrival_s = 1.0 + lag_s + np.linalg.norm(source_m - centre_m) / room.c
    audio = np.pad(room.mic_array.signals.T, ((0, rate_hz), (0, 0)))[: 2 * rate_hz]
    level = audio[round(arrival_s * rate_hz) - 20 :][: rate_hz // 100].std()
    noise = render.background(microphones_m, rate_hz, 2.0, rng)
    return NOISE * (audio / level * 10 ** (snr_db / 20) + noise), arrival_s, source_m - centre_m


def in_forest(wave, microphones_m, rate_hz, range_m, rng):
    """Return the audio of a sound that begins 1 s in, its arrival and its direction."""
    turn = rng.uniform(0, 2 * np.pi)
    centre_m, source_m = (
        np.array([0, 0, 3.0]),
        np.array([range_m * np.cos(turn), range_m * np.sin(turn), 1.5]),
    )
    audio = NOISE * render.background(microphones_m, rate_hz, 2 + len(wave) / rate_hz, rng)
    render.mix_in(
        audio, rate_hz, 1.0, render.arrive(wave, source_m, centre_m + microphones_m, rate_hz, rng)[1]
    )
    return audio, 1.01, source_m - centre_m


def shot_row(name, trials, microphones_m, rate_hz):
    rows, num_extra = [], 0
    for audio, arrival_s, toward in trials:
        reports = detect(audio, microphones_m, rate_hz)
        own = [report for report in reports if abs(report.time - arrival_s) < 0.02][:1]
        num_extra += len(reports) - len(own)
        rows += [
            (
                1e3 * abs(r.time - arrival_s),
                azimuth_error_deg(r.doa, toward),
                degrees_between(r.doa, toward),
                r.reliability,
            )
            for r in own
        ]
    middle, most = np.percentile(rows or [[np.nan] * 4], [50, 95], axis=0)
    figures = " | ".join(f"{a:.1f} / {b:.1f}" for a, b in zip(middle[:3], most[:3], strict=True))
    print(f"| {name} | {len(rows)} of {len(trials)} | {num_extra} | {figures} | {middle[3]:.2f} |")


def rendered(count, seed):
    rng, rate_hz = np.random.default_rng(seed), 48_000
    print("| Shots | Found | Other reports | Onset, ms | Azimuth, ° | Direction, ° | Reliability |")
    for shape, microphones_m in (("tetrahedron", render.TETRAHEDRON_M), ("square", render.SQUARE_M)):
        for reverberation_s, snr_db in ((0.6, 30), (1.5, 20), (1.5, 12)):
            trials = [in_room(microphones_m, rate_hz, reverberation_s, snr_db, rng) for _ in range(count)]
            shot_row(f"{shape}, hall of {reverberation_s} s, {snr_db} dB", trials, microphones_m, rate_hz)
        for range_m in (100, 400, 800):
            waves = [SHOT_AT_1_M * render.shot(rate_hz, rng) for _ in range(count)]
            trials = [in_forest(wave, microphones_m, rate_hz, range_m, rng) for wave in waves]
            shot_row(f"{shape}, forest, {range_m} m", trials, microphones_m, rate_hz)
    for range_m in (100, 300, 500):
        errors_deg, waits_s = [], []
        for _ in range(count // 4):
            wave = SAW_AT_1_M * render.saw(rate_hz, 8.0, rng)
            audio, start_s, toward = in_forest(wave, render.TETRAHEDRON_M, rate_hz, range_m, rng)
            reports = detect(audio, render.TETRAHEDRON_M, rate_hz, lasting_kind="chainsaw")
            reports = [report for report in reports if report.kind == "chainsaw"]
            errors_deg += [azimuth_error_deg(report.doa, toward) for report in reports]
            waits_s += [report.time + 0.5 - start_s for report in reports[:1]]
        print(
            f"Saws at {range_m} m: {len(waits_s)} of {count // 4} found "
            f"after {np.median(waits_s or [np.nan]):.1f} s;",
            end=" ",
        )
        print("azimuth {:.1f} / {:.1f}°".format(*np.percentile(errors_deg or [np.nan], [50, 95])))
    noise = NOISE * render.background(render.TETRAHEDRON_M, rate_hz, 60.0, rng)
    for seconds in range(1, 60):
        wave = SHOT_AT_1_M * render.shot(rate_hz, rng)
        piece = render.arrive(
            wave, np.array([300, 0, 1.5]), render.TETRAHEDRON_M + np.array([0, 0, 3]), rate_hz, rng
        )[1]
        render.mix_in(noise, rate_hz, seconds, piece)
    began_s = time.process_time()
    num_reports = len(detect(noise, render.TETRAHEDRON_M, rate_hz))
    print(
        f"A minute with a shot a second: {num_reports} reports, "
        f"{(time.process_time() - began_s) / 0.6:.1f}% of a core"
    )
    quiet = [NOISE * render.background(render.TETRAHEDRON_M, rate_hz, 60.0, rng) for _ in range(count // 4)]
    print(
        f"{len(quiet)} minutes of noise: "
        f"{sum(len(detect(each, render.TETRAHEDRON_M, rate_hz)) for each in quiet)} reports"
    )


def real(audio_folder, pulse_folder):
    """Compare onsets with those that the sensors' maker found, and grouped into shots."""
    errors_ms, num_reports, seconds = [], 0, 0.0
    for path in sorted(audio_folder.glob("*/*.wav")):
        about, test = json.loads(path.with_suffix(".json").read_text()), path.parent.name
        pulses, shots = (
            json.loads((pulse_folder / test / f"{test}.{part}.json").read_text())
            for part in ("allpulses", "nlos-tuples")
        )
        audio, rate_hz = soundfile.read(path, always_2d=True)
        times_s = np.array([report.time for report in detect(audio, np.zeros((1, 3)), rate_hz)] + [np.inf])
        num_reports, seconds = num_reports + len(times_s) - 1, seconds + len(audio) / rate_hz
        of_shots = {uuid for shot in shots for uuid in shot["pulse_uuids"]}
        for pulse in pulses:
            time_s = (
                datetime.fromisoformat(pulse["arrival_time_utc"]) - datetime.fromisoformat(about["timestamp"])
            ).total_seconds()
            is_own = pulse["serial_number"] == about["serial_number"] and pulse["pulse_uuid"] in of_shots
            if is_own and 0 < time_s < len(audio) / rate_hz:
                errors_ms.append(1e3 * min(times_s - time_s, key=abs))
    found = np.array([error for error in errors_ms if abs(error) < 20])
    print(
        f"Real shots: {len(found)} of {len(errors_ms)} within 20 ms; "
        f"median difference {np.median(found):.1f} ms;",
        end=" ",
    )
    print(
        "size {:.1f} / {:.1f} ms;".format(*np.percentile(abs(found), [50, 95])),
        f"{num_reports} reports in {seconds:.0f} s",
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--real", nargs=2, type=Path, metavar=("AUDIO", "PULSES"), help="a firing point's folders"
    )
    parser.add_argument("--count", type=int, default=40)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    real(*arguments.real) if arguments.real else rendered(arguments.count, arguments.seed)
