"""The recordings that the classifier may learn from, which are only those whose licences allow any use.

Each is a clone of its repository, in one folder. `src/soundfix/detect/classifier-credits.md` lists them.
"""

import csv
import re

import numpy as np
import soundfile
from scipy import signal

from bench.audio.synthetic import RATE_HZ

_AMBIENT = ["birds", "boat", "city", "coffee-shop", "fireplace", "rain", "storm", "stream", "summer-night"]
_AMBIENT += ["train", "waves", "wind"]
# Left out are the packs of games' weapons, and single sounds that may be a shot or a power saw.
_WEAPONS = re.compile(r"warfork|bang-sfx|sci-fi|retro|shot|explo|gun|cannon|/saw|construction|__MACOSX", re.I)


def read(path, rate_hz=RATE_HZ, longest_s=120):
    with soundfile.SoundFile(path) as file:
        wave = file.read(longest_s * file.samplerate, "float32", always_2d=True)[:, 0]
        return signal.resample_poly(wave, rate_hz, file.samplerate).astype(np.float32)


def esc50(folder, folds):
    with (folder / "ESC-50/meta/esc50.csv").open() as file:
        rows = [row for row in csv.DictReader(file) if int(row["fold"]) in folds]
    return [row | {"path": folder / "ESC-50/audio" / row["filename"]} for row in rows]


def onsets(wave, least_share=0.01):
    """Return the samples at which the power is four times that of the last 0.1 s, or else the loudest."""
    hop = RATE_HZ // 200
    padded = np.pad(np.diff(wave, prepend=wave[0]), (0, hop - len(wave) % hop))
    powers = np.r_[np.zeros(23), (padded.reshape(-1, hop) ** 2).mean(axis=1)]
    recent = np.lib.stride_tricks.sliding_window_view(powers, 20).max(axis=1)[:-4]
    rising = np.flatnonzero(powers[23:] > np.maximum(4 * recent, least_share * powers.max()))
    return hop * (rising[np.diff(rising, prepend=-99) > 12] if len(rising) else powers[23:].argmax()[None])


def _with_onsets(paths, longest_s=120, least_share=0.01):
    waves = (read(path, longest_s=longest_s) for path in paths)
    return [(wave, onsets(wave, least_share)) for wave in waves if len(wave) > 80 and wave.any()]


def load(folder, folds):
    """Return the waves and onsets of each sort of sound."""
    import openpyxl

    terms = dict(re.findall(r"\[(\S+)\.ogg\].*\[(.*)\]", (folder / "ESC-50/LICENSE").read_text()))
    esc10 = [
        row
        for row in esc50(folder, folds)
        if row["esc10"] == "True" and terms[row["filename"].rsplit("-", 1)[0]] in ("CC0", "CC-BY")
    ]
    guns = folder / "FreeFirearmsSFXLibrary"
    sheets = openpyxl.load_workbook(guns / "Master Sheet.xlsx")
    described = {row[0]: str(row[5]).lower() for sheet in sheets for row in sheet.iter_rows(values_only=True)}
    tracks = {path: described.get(path.stem, "") for path in sorted(guns.glob("Master Tracks/*/*.wav"))}
    shots = [path for path, text in tracks.items() if "gunshot" in text]
    handling = [
        path for path, text in tracks.items() if text and not re.search(r"shots?\b|burst|distance", text)
    ]
    ambient = [folder / f"blanket/data/resources/sounds/{name}.ogg" for name in _AMBIENT]
    packs = {}
    for path in sorted((folder / "CC0-Public-Domain-Sounds").glob("*/**/*")):
        name = path.relative_to(folder)
        if path.suffix in (".wav", ".ogg") and not _WEAPONS.search(str(name)):
            packs.setdefault(name.parts[1], []).append(path)
    return {
        "shots": _with_onsets(shots + sorted(guns.glob("Prepared SFX/*/*.wav")), least_share=0.15),
        "saws": _with_onsets(row["path"] for row in esc10 if row["category"] == "chainsaw"),
        "esc10": _with_onsets(row["path"] for row in esc10 if row["category"] != "chainsaw"),
        "ambient": _with_onsets(ambient + sorted(folder.glob("ambientsounds/*.ogg")), 300),
        "things": _with_onsets([path for pack in packs.values() for path in pack[:130]] + handling[::2], 10),
    }
