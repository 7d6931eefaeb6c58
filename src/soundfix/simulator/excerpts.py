"""Parts of a districted world as tables, with no folder between, and its true calibration."""

from dataclasses import replace

import numpy as np

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import Calibration
from soundfix.model.report import REPORT, Names, Roster
from soundfix.simulator.districts import SOUND_BITS, Districts
from soundfix.simulator.folder import header_of
from soundfix.simulator.laws import BEAT, DIRECT, ECHO, FALSE, KINDS
from soundfix.simulator.sounds import SOUND
from soundfix.simulator.stage import Stage
from soundfix.simulator.truth import true_calibration
from soundfix.simulator.world import EVENT, NO_EVENT, ORIGIN, World

HEARD = np.dtype(
    [
        ("array", "i4"),
        ("boot", "i1"),
        ("seq", "u2"),
        ("path", "i1"),
        ("sound", "i8"),  # its id, or NO_EVENT
        ("array_time_s", "f8"),
        ("received_s", "f8"),
        ("onset_s", "f8"),
        ("doa", "f2", 3),
        ("reliability", "f2"),
        ("sigmas", "f2", 3),  # of time, azimuth and elevation
    ]
)
"""What the scorer needs of a report. Times are Unix seconds, rounded as the report's line has them.

The fields are narrow because a whole run is kept on disk. Only the oracle reads those of half precision.
"""

_SIGMAS = ("sigma_time_s", "sigma_azimuth_rad", "sigma_elevation_rad")
_SAMPLE_S = 120.0  # of one district, which gives more reports than the noise laws are fitted to
_CLOCK_READINGS_S = 400.0  # apart; the only wander quicker than this is of 14 microseconds


def heard_in(districts: Districts, district: int, until_s: float = np.inf) -> Table:
    """HEARD rows of a district's arrays, in order of receipt and without repeats."""
    start_s, parts = districts.stage.start_unix_s, []
    for delivered in districts.deliveries(district):
        detections, heard = delivered["detection"], np.zeros(len(delivered), HEARD)
        heard["array"], heard["path"] = detections["array"], detections["path"]
        heard["boot"], heard["seq"] = delivered["boot"], delivered["seq"]
        heard["sound"] = np.where(np.isin(heard["path"], (DIRECT, ECHO)), detections["event"], NO_EVENT)
        heard["array_time_s"] = (start_s + delivered["array_time_s"]).round(6)
        heard["received_s"] = (start_s + delivered["received_s"]).round(4)
        heard["onset_s"] = (start_s + detections["onset_s"]).round(6)
        heard["doa"] = np.nan_to_num(detections["doa"])
        heard["reliability"] = np.nan_to_num(detections["reliability"]).round(2)
        heard["sigmas"] = np.column_stack([detections[name] for name in _SIGMAS])
        parts.append(heard)
        if (delivered["received_s"] > until_s).any():
            break
    heard = np.concatenate(parts)
    # A repeat has its original's onset and counter.
    key = (heard["array"].astype(np.int64) << 16) + heard["seq"] + 1j * heard["onset_s"]
    return heard.take(np.sort(np.unique(key, return_index=True)[1]))


def roster_of(stage: Stage) -> Roster:
    """Its arrays are numbered as the fleet's."""
    return Roster(Names(stage.fleet.names))


def excerpt(districts: Districts, roster: Roster, heard: Table, district: int) -> tuple[World, int]:
    """A world of these HEARD rows, and the number of its first events, which are all the district's sounds.

    The other events are the sounds of other districts that were reported.
    """
    ids = np.unique(heard["sound"][heard["sound"] != NO_EVENT])
    parts = [districts.sounds(district)]
    num_own = len(parts[0])
    event = np.where(heard["sound"] == NO_EVENT, NO_EVENT, heard["sound"] - (district << SOUND_BITS))
    foreign = ids[ids >> SOUND_BITS != district]
    for other in np.unique(foreign >> SOUND_BITS).tolist():
        parts.append(districts.sounds(other)[foreign[foreign >> SOUND_BITS == other] - (other << SOUND_BITS)])
    rows = (heard["sound"] != NO_EVENT) & (heard["sound"] >> SOUND_BITS != district)
    event[rows] = num_own + foreign.searchsorted(heard["sound"][rows])
    return _world(districts.stage, roster, heard, event, np.concatenate(parts)), num_own


def layout(stage: Stage, roster: Roster) -> World:
    """The world without a sound, which is enough to judge a map by."""
    return _world(stage, roster, np.zeros(0, HEARD), np.zeros(0, np.int64), np.zeros(0, SOUND))


def _world(stage: Stage, roster: Roster, heard: Table, event: Ints, sounds: Table) -> World:
    reports, origins = np.zeros(len(heard), REPORT), np.zeros(len(heard), ORIGIN)
    for name in set(REPORT.names or ()).intersection(heard.dtype.names or ()):
        reports[name] = heard[name]
    reports["id"] = np.arange(len(heard))
    origins["event"], origins["placement"] = event, heard["array"]
    origins["path"], origins["time_s"] = heard["path"], heard["onset_s"]
    for name, sigma in zip(_SIGMAS, heard["sigmas"].T, strict=True):
        origins[name] = np.where(heard["path"] == DIRECT, sigma, np.nan)
    events = np.zeros(len(sounds), EVENT)
    events["time_s"] = events["until_s"] = (stage.start_unix_s + sounds["time_s"]).round(6)
    events["position_m"], events["sort"] = sounds["position_m"].round(3), "bang"
    events["kind"] = np.array([roster.add_kind(kind) for kind in KINDS])[sounds["kind"]]
    events["speed_mps"] = stage.air.speed_mps(sounds["position_m"], sounds["time_s"])
    events["wind_mps"] = stage.air.wind_mps(sounds["position_m"], sounds["time_s"])
    placements = stage.fleet.placements.copy()
    placements["from_s"] += stage.start_unix_s
    placements["position_m"] = placements["position_m"].round(3)
    return World(
        header=header_of(stage),
        roster=roster,
        reports=reports,
        origins=origins,
        events=events,
        tracks={},
        placements=placements,
        changes=stage.fleet.changes,
        ties=[],
        has_received=True,
    )


def districted_calibration(districts: Districts) -> tuple[Calibration, Roster]:
    """The true calibration, with clocks and air read from the stage. Only one district is heard, briefly."""
    stage, roster = districts.stage, roster_of(districts.stage)
    busy = districts.sound_shares / np.bincount(districts.of_array)
    typical = int(np.argsort(busy)[districts.count // 2])
    sample, _ = excerpt(districts, roster, heard_in(districts, typical, _SAMPLE_S), typical)
    readings = _clock_readings(stage)
    # The air is read at each array, at moments that are spread over the run.
    probes = np.zeros(stage.scenario.num_arrays, SOUND)
    probes["position_m"] = stage.fleet.placements["position_m"]
    probes["time_s"] = np.linspace(0, stage.scenario.end_s, len(probes))
    silent = _world(stage, roster, readings, np.full(len(readings), NO_EVENT), probes)
    calibration = true_calibration(silent, noise_from=sample)
    placements = calibration.placements.copy()
    clutter_hz = _clutter_hz(stage, sample, districts.arrays(typical))
    placements["clutter_hz"] += clutter_hz * (busy / busy[typical])[districts.of_array]
    return replace(calibration, placements=placements), roster


def _clock_readings(stage: Stage) -> Table:
    """HEARD rows of heartbeats from every array."""
    count, end_s = stage.scenario.num_arrays, stage.scenario.end_s
    num_moments = 2 + int(end_s / _CLOCK_READINGS_S)
    readings = np.zeros((num_moments, count), HEARD)
    for number, row in enumerate(readings):
        time_s = np.full(count, (number + 0.5) * end_s / num_moments)
        row["array"], row["boot"], row["path"] = np.arange(count), stage.fleet.clocks["boot"], BEAT
        row["onset_s"] = stage.start_unix_s + time_s
        row["array_time_s"] = row["onset_s"] + stage.fleet.clock_error_s(np.arange(count), time_s)
    return readings.ravel()


def _clutter_hz(stage: Stage, sample: World, sampled: Ints) -> Floats:
    """By array, at the sample's traffic: the mean rate of echoes, and its own rate of false detections."""
    span_s = min(sample.reports["received_s"].max() - stage.start_unix_s, stage.scenario.end_s)
    paths, weights = sample.origins["path"], stage.fleet.devices["false_weight"]
    echoes = np.count_nonzero(paths == ECHO) / len(sampled)
    false = np.count_nonzero(paths == FALSE) * weights / weights[sampled].sum()
    clutter_hz: Floats = (echoes + false) / span_s
    return clutter_hz
