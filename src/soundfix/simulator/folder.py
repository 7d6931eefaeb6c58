"""Writes a world to a folder: reports and ties, which the service may see, and truth, which it may not."""

from collections.abc import Iterable, Iterator
from dataclasses import asdict
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from soundfix.model.arrays import Floats, Mask, Table
from soundfix.simulator import lines
from soundfix.simulator.districts import Districts
from soundfix.simulator.laws import BIRD, CRACK, DIRECT, ECHO, KINDS, PATHS
from soundfix.simulator.phones import TAP_ERROR_S
from soundfix.simulator.radio import deliveries
from soundfix.simulator.stage import Stage

_ENCODER = msgspec.json.Encoder()
_EVENTS_PER_WRITE = 100_000


def write_world(stage: Stage, folder: Path, *, received: bool = True) -> int:
    """Write every file of the world, and return the number of report lines."""
    return sum(map(len, written_deliveries(stage, folder, received=received)))


def written_deliveries(stage: Stage, folder: Path, *, received: bool = True) -> Iterator[Table]:
    """The world's deliveries, each slice handed on once it is in the folder."""
    stage, slices = Districts(stage).whole() if stage.scenario.district_arrays else (stage, deliveries(stage))
    _write_stage(stage, folder)
    with (
        (folder / "reports.jsonl").open("wb") as reports,
        (folder / "truth/origins.jsonl").open("wb") as origins,
    ):
        for delivered in slices:
            reports.write(report_lines(stage, delivered, received=received))
            origins.write(_origin_lines(stage, delivered))
            yield delivered


def header_of(stage: Stage) -> lines.Header:
    return lines.Header(
        format=lines.FORMAT,
        scenario=stage.scenario.name,
        seed=stage.seed,
        start=stage.start_unix_s,
        end=stage.start_unix_s + stage.scenario.end_s,
        origin=lines.Origin(*stage.origin_deg),
        laws={name: np.round(value, 5).tolist() for name, value in asdict(stage.laws).items()},
        effects=tuple(sorted(stage.scenario.effects)),
        spells=_spells(stage),
    )


def _write_stage(stage: Stage, folder: Path) -> None:
    """Write the ties, and all the truth that does not depend on what was heard."""
    truth = folder / "truth"
    truth.mkdir(parents=True, exist_ok=True)
    (truth / "world.json").write_bytes(_ENCODER.encode_lines([header_of(stage)]))
    (truth / "arrays.jsonl").write_bytes(_placement_lines(stage))
    (truth / "changes.jsonl").write_bytes(_change_lines(stage))
    (folder / "ties.csv").write_text(ties_csv(stage))
    if len(stage.test_sounds):
        (folder / "test_sounds.csv").write_text(_test_sounds_csv(stage))
    with (truth / "events.jsonl").open("wb") as events:
        for first in range(0, len(stage.sounds), _EVENTS_PER_WRITE):
            events.write(_event_lines(stage, first))
        events.write(_source_lines(stage))


def _spells(stage: Stage) -> tuple[lines.Spell, ...]:
    spans_s = [("rain", shower.from_s, shower.until_s) for shower in stage.showers]
    spans_s += [("birdsong", *stage.birdsong_s)] if stage.birdsong_s else []
    start_s = stage.start_unix_s
    return tuple(
        lines.Spell(what, float(start_s + from_s), float(start_s + until_s))
        for what, from_s, until_s in spans_s
    )


def ties_csv(stage: Stage) -> str:
    return _fixes_csv(stage, "array", _names(stage, stage.ties), stage.ties)


def _test_sounds_csv(stage: Stage) -> str:
    times = [
        f"{stage.start_unix_s + time_s:.1f},{2 * TAP_ERROR_S:g}" for time_s in stage.test_sounds["time_s"]
    ]
    return _fixes_csv(stage, "time,time_accuracy_s", times, stage.test_sounds)


def _fixes_csv(stage: Stage, heading: str, labels: list[str], fixes: Table) -> str:
    projection = lines.Origin(*stage.origin_deg).projection()
    rows = [f"{heading},lat,lon,accuracy_m\n"]
    for label, fix in zip(labels, fixes, strict=True):
        lon, lat = projection(fix["xy_m"][0], fix["xy_m"][1], inverse=True)
        rows.append(f"{label},{lat:.7f},{lon:.7f},{fix['accuracy_m']:g}\n")
    return "".join(rows)


def report_lines(stage: Stage, delivered: Table, *, received: bool) -> bytes:
    detections = delivered["detection"]
    gateways = stage.fleet.devices["gateway"][detections["array"]].tolist()
    return _encode(
        lines.ReportLine,
        _names(stage, detections),
        delivered["boot"].tolist(),
        delivered["seq"].tolist(),
        _column(stage.start_unix_s + delivered["array_time_s"], 6),
        _column(detections["doa"], 4),
        _column(detections["reliability"], 2),
        [KINDS[kind] for kind in detections["kind"].tolist()],
        _column(detections["level_db"], 1),
        _column(detections["temperature_c"], 1),
        [f"g{gateway}" if stage.scenario.gateways else None for gateway in gateways],
        _column(stage.start_unix_s + delivered["received_s"], 4) if received else [None] * len(delivered),
    )


def _origin_lines(stage: Stage, delivered: Table) -> bytes:
    detections = delivered["detection"]
    direct = detections["path"] == DIRECT
    sigmas = ("sigma_time_s", "sigma_azimuth_rad", "sigma_elevation_rad")
    events = detections["event"].astype(object)
    events[~np.isin(detections["path"], (DIRECT, ECHO, CRACK))] = None
    return _encode(
        lines.OriginLine,
        events.tolist(),
        [PATHS[path] for path in detections["path"].tolist()],
        _column(stage.start_unix_s + detections["onset_s"], 6),
        *(_column(np.where(direct, detections[name], np.nan), 5) for name in sigmas),
    )


def _event_lines(stage: Stage, first: int) -> bytes:
    sounds = stage.sounds[first : first + _EVENTS_PER_WRITE]
    bird = sounds["maker"] == BIRD
    rifle = np.isin(first + np.arange(len(sounds)), stage.bullets["event"])
    return _encode(
        lines.EventLine,
        range(first, first + len(sounds)),
        _column(stage.start_unix_s + sounds["time_s"], 6),
        *(_column(axis_m, 3) for axis_m in sounds["position_m"].T),
        np.where(bird, "bird", np.take(KINDS, sounds["kind"])).tolist(),
        _column(stage.air.speed_mps(sounds["position_m"], sounds["time_s"]), 3),
        _column(stage.air.wind_mps(sounds["position_m"], sounds["time_s"]), 3),
        ["rifle" if supersonic else "bang" for supersonic in rifle.tolist()],
        (rifle | (_in_a_spell(stage, sounds) & ~bird)).tolist(),
        bird.tolist(),
    )


def _in_a_spell(stage: Stage, sounds: Table) -> Mask:
    from_s, until_s = stage.birdsong_s or (0.0, 0.0)
    within: Mask = (sounds["time_s"] >= from_s) & (sounds["time_s"] < until_s)
    for shower in stage.showers:
        within |= shower.strength(sounds["position_m"], sounds["time_s"]) > 0
    return within


def _source_lines(stage: Stage) -> bytes:
    rows = []
    for event, source in enumerate(stage.sources, len(stage.sounds)):
        track = (source.track + np.array([stage.start_unix_s, 0, 0, 0])).round(4)
        place = source.track[:1, 1:], source.track[:1, 0]
        time_s, x, y, z = track[0].tolist()
        line = lines.EventLine(
            *(event, time_s, x, y, z, source.maker),
            speed_mps=_column(stage.air.speed_mps(*place), 3)[0],
            wind_mps=_column(stage.air.wind_mps(*place), 3)[0],
            sort=source.sort,
            own=source.sort != "aloft",
            optional=source.optional,
            until=float(track[-1, 0]) if source.period_s else None,
            track=None if source.sort == "lasting" else track.tolist(),
        )
        rows.append(line)
    return _ENCODER.encode_lines(rows)


def _placement_lines(stage: Stage) -> bytes:
    placements = stage.fleet.placements
    return _encode(
        lines.PlacementLine,
        _names(stage, placements),
        _column(stage.start_unix_s + placements["from_s"], 6),
        _column(stage.start_unix_s + placements["until_s"], 6),
        *(_column(axis_m, 3) for axis_m in placements["position_m"].T),
        _column(placements["orientation"], 8),
    )


def _change_lines(stage: Stage) -> bytes:
    changes = stage.fleet.changes
    return _encode(
        lines.ChangeLine,
        _names(stage, changes),
        changes["change"].tolist(),
        _column(stage.start_unix_s + changes["time_s"], 6),
        _column(stage.start_unix_s + changes["until_s"], 6),
    )


def _names(stage: Stage, table: Table) -> list[str]:
    return [stage.fleet.names[array] for array in table["array"].tolist()]


def _column(values: Floats, decimals: int) -> list[Any]:
    """Rounded numbers or vectors, with None for those that are not finite."""
    column: list[Any] = values.round(decimals).tolist()
    for row in np.nonzero(~np.isfinite(values))[0].tolist():
        column[row] = None
    return column


def _encode(line: type[lines.Line], *columns: Iterable[Any]) -> bytes:
    return _ENCODER.encode_lines(map(line, *columns))
