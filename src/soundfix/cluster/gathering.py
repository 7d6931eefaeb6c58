"""Gathers from the archive what an evidence file shows of an incident's sounds."""

import math
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np

from soundfix.cluster.errors import Expired
from soundfix.cluster.roles.history import ArchiveHistory
from soundfix.evidence.record import Clock, EpochNote, Fix, Observation, Sound
from soundfix.feed.history import Head, History, is_deleted
from soundfix.feed.packed.packing import decode_location
from soundfix.formats.times import format_time
from soundfix.model.arrays import Table
from soundfix.model.calibration import NO_ROW, Calibration, ClockIndex, clock_sigma_s, has_heading
from soundfix.model.ids import make_id
from soundfix.model.location import Location
from soundfix.model.measurement import Sensing
from soundfix.model.noise import RANGE_KNOTS, with_defaults
from soundfix.model.report import OTHER_KIND, REPORT, Report, Roster
from soundfix.site.backfill.past_calibration import as_of
from soundfix.site.epochs.calibration_lines import tie_line
from soundfix.store.archive.reader import Archive
from soundfix.store.queries.event_index import rows_of_incidents
from soundfix.store.queries.events import read_incident, restate, revisions_of
from soundfix.store.queries.types import Line, StoredIncident
from soundfix.store.schema.blocks import join
from soundfix.store.schema.epochs import StoredEpoch

_MOST_TIES = 50  # of one epoch: a printed page of them


class _HistoryUntil(ArchiveHistory):
    """The epochs that the core could consult at some moment."""

    until_s = 0.0

    def head(self) -> Head:
        return msgspec.structs.replace(super().head(), published_s=self.until_s)


def gather(
    archive: Archive, path: Path, number: int
) -> tuple[StoredIncident, list[Sound], list[EpochNote]] | None:
    """Return an incident, each sound that was ever in it, and their epochs. None if there is no such one."""
    if (incident := read_incident(archive, number)) is None:
        return None
    events = [
        make_id("e", event) for event in np.unique(rows_of_incidents(archive, [number])["event"]).tolist()
    ]
    revisions, state, roster = revisions_of(archive, events), archive.state(), archive.roster()
    # Each epoch is unpacked once, for all the lines that it is to explain.
    wanted: dict[int, list[Line]] = defaultdict(list)
    for lines in revisions.values():
        for line in [each for each in lines if each.location.status == "located"][-1:]:
            wanted[line.location.solved_epoch or line.location.epoch].append(line)
            if (restated := restate(archive, line)).location.as_published:
                wanted[state.epoch].append(restated)
    fixes, notes, kept = {}, [], archive.kept_reports()
    for number in sorted(wanted):
        if not archive.has_published(number):
            if number < archive.horizon().epoch:
                raise _expired(archive)
            continue
        names = {name for line in wanted[number] for name, _, _ in _named(line)}
        arrays = np.array(sorted(map(roster.arrays.index.__getitem__, names)), np.int64)
        history = _HistoryUntil(path, archive, state.next_report_id, 0).of(arrays)
        heard = [_reports_of(archive, history, kept, line, roster) for line in wanted[number]]
        epoch = archive.epoch(number, arrays)
        assert epoch is not None
        notes.append(_note(archive, epoch, incident, roster))
        for line, reports in zip(wanted[number], heard, strict=True):
            at = line.location
            history.until_s = max(at.published, epoch.published_s)
            calibration = as_of(history, epoch.calibration, at.time or 0.0)
            if fix := _fix(at, epoch.number, calibration, reports, roster):
                missing = sorted(_named(line).difference(_labels(reports, roster)))
                fixes[at.event, bool(at.as_published)] = msgspec.structs.replace(fix, missing=missing)
    sounds = [
        Sound(
            revisions=[decode_location(line.json) for line in revisions[event]],
            published=fixes.get((event, False)),
            restated=fixes.get((event, True)),
        )
        for event in events
        if event in revisions
    ]
    return incident, sounds, notes


def _reports_of(archive: Archive, history: History, kept: Table, line: Line, roster: Roster) -> Table:
    """Return only reports that the line names. After a split under 0.6.0, its ids can be of others."""
    (ids,) = archive.lines([line.cursor]).report_id_lists()
    reports = join([_report_at(archive, history, kept, each) for each in ids], REPORT)
    named = _named(line)
    return reports.compress([each in named for each in _labels(reports, roster)])


def _named(line: Line) -> set[tuple[str, int, int]]:
    return set(decode_location(line.json).reports or ())


def _labels(reports: Table, roster: Roster) -> list[tuple[str, int, int]]:
    rows = reports[["array", "boot", "seq"]].tolist()
    return [(roster.arrays.names[array], boot, seq) for array, boot, seq in rows]


def _report_at(archive: Archive, history: History, kept: Table, report_id: int) -> Table:
    if not is_deleted(report := history.reports_by_id(report_id, report_id + 1)).any():
        return report
    if not len(report := kept.compress(kept["id"] == report_id)[:1]):
        raise _expired(archive)
    return report


def _expired(archive: Archive) -> Expired:
    return Expired(
        f"the reports from before {format_time(archive.horizon().time_s)} have been deleted, and this "
        "incident had no mark by then, which would have kept its own"
    )


def _note(archive: Archive, epoch: StoredEpoch, incident: StoredIncident, roster: Roster) -> EpochNote:
    """A site of districts may rest on a few ties that are all far away. Of many, only near ones are read."""
    calibration, alignments = epoch.calibration, archive.districts.site_epoch(epoch.number).stitch.alignments
    tied = [district for (district, _), alignment in alignments.items() for _ in alignment.verdicts]
    if len(calibration.ties) < min(len(tied), _MOST_TIES):
        calibration = archive.districts.of_districts(epoch.number, tied, ("ties",))
    ties, lat, lon = calibration.ties, incident.lat or 0.0, incident.lon or 0.0
    east_deg = ((ties["lon"] - lon + 180) % 360 - 180) * math.cos(math.radians(lat))
    nearest = ties[np.argsort(np.hypot(ties["lat"] - lat, east_deg))[:_MOST_TIES]]
    lines = [(roster.arrays.names[row[0]], tie_line(row, calibration)) for row in nearest.tolist()]
    return EpochNote(
        epoch=epoch.number, published=epoch.published_s, num_ties=max(len(ties), len(tied)), ties=lines
    )


def _fix(line: Location, epoch: int, calibration: Calibration, reports: Table, roster: Roster) -> Fix | None:
    """Return None if the epoch lacks the line's frame, as when its arrays have all been taken out of use."""
    frames = {frame.name: row for row, frame in enumerate(calibration.frames)}
    in_frame = calibration.regions["frame"] == frames.get(line.frame or "", NO_ROW)
    if not in_frame.any():
        return None
    names = np.char.add("r", calibration.regions["number"].astype(str))
    region = calibration.regions[np.argmax(in_frame * (1 + (names == line.region)))]
    clocks = calibration.clocks[np.isin(calibration.clocks["array"], reports["array"])]
    kind = roster.kinds.index.get(line.kind or "", OTHER_KIND)
    observations, unplaced = [], []
    for place, row in enumerate(ClockIndex(clocks).read(reports)[0].tolist()):
        report, clock = reports[place : place + 1], clocks[row : row + 1] if row != NO_ROW else clocks[:0]
        placement = _placement(calibration, report, clock, line.time or 0.0)
        if len(placement) and in_frame[placement["region"][0]]:
            sigmas, lag_s = _errors(line, calibration, region, kind, report, clock, placement)
            observation = Observation(
                report=_report(report, roster),
                position_m=placement["position_m"][0].tolist(),
                position_sigma_m=float(placement["position_sigma_m"][0]),
                frame_from_array=placement["frame_from_array"][0].tolist(),
                sensing=int(placement["sensing"][0]),
                clock=Clock(*clock[list(Clock.__struct_fields__)].item()) if len(clock) else None,
                lag_s=lag_s,
                sigmas=sigmas,
            )
            observations.append(observation)
        else:
            unplaced.append(_report(report, roster))
    noise = calibration.noise
    return Fix(
        line=line,
        epoch=epoch,
        origin_lat_lon=calibration.frames[region["frame"]].origin_lat_lon,
        speed_mps=float(region["speed_mps"]),
        wind_mps=region["wind_mps"].tolist(),
        ground_slope=noise.ground_slope,
        ground_roughness=noise.ground_roughness,
        time_dof=noise.time_dof,
        direction_dof=noise.direction_dof,
        observations=observations,
        unplaced=unplaced,
    )


def _placement(calibration: Calibration, report: Table, clock: Table, time_s: float) -> Table:
    """Return the row that the report's clock names, or else its array's at that time, or none."""
    rows = calibration.placements
    if len(clock):
        return with_defaults(rows[clock["placement"]], calibration.noise)
    then = (rows["array"] == report["array"]) & (rows["from_s"] <= time_s) & (time_s < rows["until_s"])
    return with_defaults(rows[then][:1], calibration.noise)


def _errors(
    line: Location,
    calibration: Calibration,
    region: Table,
    kind: int,
    report: Table,
    clock: Table,
    placement: Table,
) -> tuple[tuple[float | None, float | None, float | None], float]:
    """Return an `Observation`'s sigmas and lag: the site's noise laws at its range, and its calibration's."""
    noise, (own,), speed_mps = calibration.noise, placement, region["speed_mps"]
    range_m = max(math.dist(own["position_m"], (line.x or 0.0, line.y or 0.0, line.z or 0.0)), 1.0)
    laws = noise.sigmas(report["reliability"], np.array([kind]), np.array([range_m]), own["direction_scale"])
    onset_s, azimuth_rad, elevation_rad = (float(each[0]) for each in laws)
    time_s = azimuth = elevation = None
    if len(clock) and not line.sort:
        air_m = range_m * math.hypot(region["speed_sigma_mps"], region["wind_sigma_mps"]) / speed_mps
        path_s = math.hypot(air_m, own["position_sigma_m"]) / speed_mps
        time_s = math.hypot(onset_s, path_s, clock_sigma_s(clock, report["array_time_s"])[0])
    if report["reliability"][0] > 0 and has_heading(placement)[0]:
        azimuth = math.hypot(azimuth_rad, own["heading_sigma_rad"], own["position_sigma_m"] / range_m)
        if own["sensing"] != Sensing.AZIMUTH:
            elevation = math.hypot(elevation_rad, own["tilt_sigma_rad"], own["height_sigma_m"] / range_m)
    lag_s = np.interp(range_m / noise.half_range_m[kind], RANGE_KNOTS, noise.lag_s)
    return (time_s, azimuth, elevation), float(lag_s)


def _report(report: Table, roster: Roster) -> Report:
    (row,) = report
    return Report(
        array=roster.arrays.names[row["array"]],
        boot=int(row["boot"]),
        seq=int(row["seq"]),
        time=float(row["array_time_s"]),
        doa=row["doa"].tolist() if row["reliability"] else None,
        reliability=float(row["reliability"]),
        kind=roster.kinds.names[row["kind"]],
        received=float(row["received_s"]),
    )
