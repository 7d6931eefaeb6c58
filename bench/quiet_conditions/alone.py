"""Runs the estimator with no locator, and writes its own solutions of shots as a feed.

This is one side of a trade-off: see journal/one-estimator.md. It has no saws, no lines without a position and
no states of regions, and its lines take no account of the time spent computing them.
"""

import json

import numpy as np

from soundfix.calibrate.estimator.association import ellipse_covariance_m2
from soundfix.calibrate.estimator.estimated_map import EstimatedMap
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.effort import Effort
from soundfix.formats.recordings import read_recording
from soundfix.formats.ties import parse_ties
from soundfix.model import earth
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.location import SIGMAS_95
from soundfix.model.report import GUNSHOT_KIND, HEARTBEAT_KIND

TICK_S, SETTLED_S, IDLE_S = 1.5, 4.0, 1800.0
OPEN_S = 30.0  # After this, a line is revised only to something much sharper.
VAGUE_M = 80.0


class Feed:
    """Turns the belief's shots into lines, and revises each when it has changed enough."""

    def __init__(self, recording):
        self.lines, self._recording, self._standing = [], recording, {}

    def update(self, belief, frame, now_s):
        numbers = {sound.number for sound in belief.sounds}
        for key, (line, *_) in list(self._standing.items()):
            # An old sound that the belief has only forgotten keeps its line.
            if key[0] not in numbers and len(numbers) < belief.options.patch.most_sounds / 2:
                self._write(
                    {"event": line["event"], "revision": line["revision"] + 1, "status": "retracted"}, now_s
                )
                del self._standing[key]
        for sound in belief.sounds:
            for ids in sound.direct["shot_ids"].T if sound.kind == GUNSHOT_KIND else ():
                if len(ids := ids[ids != NO_ROW]) >= belief.options.association.fewest_hearers:
                    self._offer(sound, ids, ellipse_covariance_m2(sound, belief.options), frame, now_s)

    def _offer(self, sound, ids, covariance_m2, frame, now_s):
        shot = int(np.flatnonzero((sound.direct["shot_ids"] == ids[0]).any(axis=0))[0])
        time_s = sound.time_s + float(sound.gaps_s[shot])
        own = (
            key
            for key, old in self._standing.items()
            if key[0] == sound.number and np.isin(ids, old[3]).any()
        )
        key = next(own, (sound.number, len(self.lines)))
        (minor_m2, major_m2), axes = np.linalg.eigh(SIGMAS_95**2 * covariance_m2)
        line = {"event": f"e{len(self.lines)}", "revision": 1}
        if key in self._standing:
            old, place_m, old_m2, _ = self._standing[key]
            moved_m, ratio = sound.place_m - place_m, major_m2 / old["ellipse"]["semi_major_m"] ** 2
            is_alike = moved_m @ np.linalg.solve(old_m2, moved_m) < 2 and 0.45 < ratio < 2
            if is_alike or (now_s > time_s + OPEN_S and major_m2 > VAGUE_M**2 and ratio > 1 / 4):
                return
            line = {"event": old["event"], "revision": old["revision"] + 1}
        x, y = sound.place_m.tolist()
        lon, lat = earth.projection(frame.origin_lat_lon or frame.reflected_origin_lat_lon)(
            x, y, inverse=True
        )
        reports, names = self._recording.reports[ids], self._recording.roster.arrays.names
        line |= {"status": "located", "incident": f"i{sound.number}", "kind": "gunshot", "delayed": True}
        line |= {"time": time_s, "frame": frame.name, "region": "r1", "solved_epoch": 1, "heard_by": len(ids)}
        hand = 1 if frame.origin_lat_lon else -1  # Mirrored ties are read with their longitudes reversed.
        line |= {"x": x, "y": y, "z": float(sound.state[2]), "lat": lat, "lon": hand * lon}
        line["reports"] = [
            [names[array], *rest] for array, *rest in reports[["array", "boot", "seq"]].tolist()
        ]
        azimuth_deg = float(hand * np.degrees(np.arctan2(*axes[:, 1])) % 180)
        line["ellipse"] = {
            "semi_major_m": major_m2**0.5,
            "semi_minor_m": minor_m2**0.5,
            "azimuth_deg": azimuth_deg,
        }
        self._standing[key] = line, sound.place_m, covariance_m2, ids
        self._write(line, now_s)

    def _write(self, line, now_s):
        self.lines.append(line | {"epoch": 1, "published": now_s, "cursor": str(len(self.lines) + 1)})


def ticks_s(reports):
    """Yield the times at which some detection has settled, and a few in between."""
    received_s = reports["received_s"]
    settled_s = received_s[reports["kind"] != HEARTBEAT_KIND] + SETTLED_S
    last_s = -np.inf
    for time_s in np.union1d(settled_s, np.arange(received_s[0], received_s[-1], IDLE_S)).tolist():
        if time_s > last_s:
            yield (last_s := max(time_s, last_s + TICK_S))


def locate_alone(folder, out):
    """Write the feed of a world's folder, and return the map."""
    with (folder / "reports.jsonl").open("rb") as lines:
        recording = read_recording(lines)
    site, feed = EstimatedMap(recording.roster, Calibration(), CalibratorOptions()), Feed(recording)
    site.set_ties(parse_ties((folder / "ties.csv").read_bytes()))
    reports, first, newest = recording.reports, 0, Calibration()
    received_s = reports["received_s"].copy()
    for now_s in ticks_s(reports):
        site.observe(reports[first : (first := int(received_s.searchsorted(now_s, "right")))])
        before = site.belief.sounds
        newest = site.update(now_s, Effort()) or newest
        if site.belief.sounds is not before:
            feed.update(site.belief, newest.frames[0], now_s)
    out.mkdir(parents=True, exist_ok=True)
    (out / "regions.jsonl").write_text("")
    (out / "locations.jsonl").write_text("".join(json.dumps(line) + "\n" for line in feed.lines))
    return site
