"""Writes a world as the folder that `soundfix score` reads."""

import heapq
import json
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
from pyproj import Proj

from .acoustics import DIRECT, HEARTBEAT, PATHS
from .events import BANG, OPTIONAL_KINDS, SORTS
from .quiet import Fixes
from .sounds import KINDS
from .world import World

Line = dict[str, object]
GATEWAY_CELL_M = 2000.0


def write_world(world: World, folder: Path) -> None:
    """Write the recording, the ties and the truth."""
    truth = folder / "truth"
    truth.mkdir(parents=True, exist_ok=True)
    _write_lines(folder / "reports.jsonl", _merged(world, _reports(world), _stray_reports(world)))
    _write_lines(truth / "origins.jsonl", _merged(world, _origins(world), _stray_origins(world)))
    _write_lines(truth / "events.jsonl", _events(world))
    _write_lines(truth / "arrays.jsonl", _placements(world))
    _write_lines(truth / "changes.jsonl", _changes(world))
    names = [world.fleet.names[array] for array in world.ties.array]
    (folder / "ties.csv").write_text(_fixes(world, world.ties, "array", names))
    if (noted_s := world.test_sounds.time_s) is not None and len(noted_s):
        times = [f"{world.start_unix_s + time_s:.0f},2" for time_s in noted_s]
        (folder / "test_sounds.csv").write_text(
            _fixes(world, world.test_sounds, "time,time_accuracy_s", times)
        )
    summary: Line = {
        "format": 1,
        "scenario": world.scenario.name,
        "seed": world.seed,
        "start": world.start_unix_s,
        "end": world.start_unix_s + world.scenario.end_s,
        "origin": dict(zip(("lat", "lon"), world.origin_deg, strict=True)),
    }
    if world.scenario.effects:
        summary["effects"] = sorted(world.scenario.effects)
    if world.spells:
        summary["spells"] = [
            {"what": spell.what, "from": _unix_s(world, spell.from_s), "until": _unix_s(world, spell.until_s)}
            for spell in sorted(world.spells, key=lambda spell: spell.from_s)
        ]
    _write_lines(truth / "world.json", [summary])


def _write_lines(path: Path, lines: Iterable[Line]) -> None:
    encode = json.JSONEncoder(separators=(",", ":"), allow_nan=False).encode
    with path.open("w") as file:
        file.writelines(encode(line) + "\n" for line in lines)


def _unix_s(world: World, time_s: float | None) -> float | None:
    if time_s is None or time_s == np.inf:
        return None
    return round(world.start_unix_s + float(time_s), 6)


def _merged(world: World, ours: Iterable[Line], strays: Iterable[Line]) -> Iterator[Line]:
    """The lines of the site's arrays and of strangers, in the order of receipt."""
    strays_s = [stranger.received_s for stranger in world.strangers]
    timed = zip(world.deliveries.received_s, ours, strict=True), zip(strays_s, strays, strict=True)
    return (line for _, line in heapq.merge(*timed, key=lambda pair: pair[0]))


def _stray_reports(world: World) -> Iterator[Line]:
    for stranger in world.strangers:
        line: Line = {"array": stranger.name, **stranger.fields}
        if world.character.sends_level:
            line["level_db"] = stranger.level_db
        time_s = stranger.time_s + stranger.clock_error_s
        yield line | {"time": _unix_s(world, time_s), "received": _unix_s(world, stranger.received_s)}


def _stray_origins(world: World) -> Iterator[Line]:
    for stranger in world.strangers:
        yield {"event": None, "path": "false", "time": _unix_s(world, stranger.time_s)}


def _reports(world: World) -> Iterator[Line]:
    fleet, heard, character = world.fleet, world.heard, world.character
    doa, reliability = world.bearings.doa.round(3), world.bearings.reliability.round(2)
    level_db, temperature_c = world.level_db.round(1), world.temperature_c.round(1)
    gateways = [f"gw{x:.0f}_{y:.0f}" for x, y in fleet.xyz_m[:, :2] // GATEWAY_CELL_M]
    for row, received_s in zip(world.deliveries.row, world.deliveries.received_s, strict=True):
        line: Line = {
            "array": fleet.names[fleet.array[heard.placement[row]]],
            "boot": int(world.stamps.boot[row]),
            "seq": int(world.stamps.seq[row]),
            "time": _unix_s(world, world.stamps.clock_s[row]),
            "kind": "heartbeat",
        }
        if heard.path[row] != HEARTBEAT:
            line |= {"kind": KINDS[world.label[row]], "reliability": reliability[row]}
            if reliability[row] > 0:
                line["doa"] = doa[row].tolist()
            if character.sends_level:
                line["level_db"] = level_db[row]
            if character.sends_extras:
                line["duration_s"] = round(float(world.duration_s[row]), 2)
        if character.sends_extras:
            line["gateway"] = gateways[heard.placement[row]]
        if not np.isnan(temperature_c[row]):
            line["temperature_c"] = temperature_c[row]
        yield line | {"received": _unix_s(world, received_s)}


def _origins(world: World) -> Iterator[Line]:
    heard = world.heard
    sigmas = {
        "sigma_time_s": heard.sigma_time_s.round(6),
        "sigma_azimuth_rad": world.bearings.sigma_azimuth_rad.round(5),
        "sigma_elevation_rad": world.bearings.sigma_elevation_rad.round(5),
    }
    for row in world.deliveries.row:
        line: Line = {
            "event": int(heard.event[row]) if heard.event[row] >= 0 else None,
            "path": PATHS[heard.path[row]],
            "time": _unix_s(world, heard.time_s[row]),
        }
        if heard.path[row] == DIRECT:
            line |= {name: column[row] for name, column in sigmas.items() if not np.isnan(column[row])}
        yield line


def _events(world: World) -> Iterator[Line]:
    events = world.events
    speed_mps = world.air.speed_mps(events.xyz_m, events.time_s).round(3)
    wind_mps = world.air.wind_mps(events.xyz_m, events.time_s).round(3)
    for event, xyz_m in enumerate(events.xyz_m.round(3)):
        line: Line = {
            "event": event,
            "time": _unix_s(world, events.time_s[event]),
            **dict(zip("xyz", xyz_m, strict=True)),
            "kind": KINDS[events.kind[event]],
            "speed_mps": speed_mps[event],
            "wind_mps": wind_mps[event].tolist(),
        }
        if events.sort[event] != BANG:
            line["sort"] = SORTS[events.sort[event]]
        if events.until_s[event] > events.time_s[event]:
            line["until"] = _unix_s(world, events.until_s[event])
        if (track := events.track[event]) is not None:
            line["track"] = [[_unix_s(world, point[0]), *point[1:].round(2)] for point in track]
        if events.own[event]:
            line["own"] = True
        if events.kind[event] in OPTIONAL_KINDS:
            line["optional"] = True
        yield line


def _placements(world: World) -> Iterator[Line]:
    fleet = world.fleet
    for placement, xyz_m in enumerate(fleet.xyz_m.round(3)):
        yield {
            "array": fleet.names[fleet.array[placement]],
            "from": _unix_s(world, fleet.from_s[placement]),
            "until": _unix_s(world, fleet.until_s[placement]),
            **dict(zip("xyz", xyz_m, strict=True)),
            "orientation": np.roll(fleet.map_from_array[placement], 1).round(8).tolist(),
        }


def _changes(world: World) -> Iterator[Line]:
    for change in world.fleet.changes:
        line: Line = {
            "array": world.fleet.names[change.array],
            "change": change.what,
            "time": _unix_s(world, change.time_s),
            "until": _unix_s(world, change.until_s),
        }
        yield line if change.step_s is None else line | {"step_s": change.step_s}


def _fixes(world: World, fixes: Fixes, heading: str, labels: list[str]) -> str:
    lat_0, lon_0 = world.origin_deg
    projection = Proj(proj="aeqd", lat_0=lat_0, lon_0=lon_0, ellps="WGS84")
    rows = [f"{heading},lat,lon,accuracy_m\n"]
    for label, (x_m, y_m), accuracy_m in zip(labels, fixes.xy_m, fixes.accuracy_m, strict=True):
        lon, lat = projection(x_m, y_m, inverse=True)
        rows.append(f"{label},{lat:.6f},{lon:.6f},{accuracy_m:g}\n")
    return "".join(rows)
