"""Groups and locates a finished window of reports, by running the stream's kernels in order of site time."""

from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np

from soundfix.locate.associate.tracks import refit
from soundfix.locate.associate.volleys import is_on_quiet_site
from soundfix.locate.drive import drive
from soundfix.locate.fit.measure import compare, leverage, robust_weights
from soundfix.locate.locator import count_arrays
from soundfix.locate.options import LocatorOptions
from soundfix.locate.proposal import Fix, Proposal
from soundfix.locate.publish import published_covariance
from soundfix.locate.state.memory import NOBODY, RETENTION_S, Memory, at
from soundfix.locate.state.room import empty_memory, with_room
from soundfix.locate.state.scene import Scene, lay_out
from soundfix.locate.sustained.handover import NO_RUNS, resume, sounding
from soundfix.locate.sustained.workspace import Workspace
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, ClockIndex
from soundfix.model.jit import compiled_whole

SOUND = np.dtype(
    [
        ("time_s", "f8"),
        ("position_m", "f8", 3),
        ("covariance_m2", "f8", (2, 2)),  # horizontal and whole, as in a Fix
        ("kind", "i4"),
        ("region", "i4"),
        ("support", "i4"),  # its number of reports
        ("log_odds", "f4"),  # on a real sound, against chance
    ],
    align=True,
)

# What became of one report. Triples are time in seconds, then azimuth and elevation in radians.
MATCH = np.dtype(
    [
        ("id", "i8"),
        ("sound", "i4"),  # index into Sounds.sounds, or NO_ROW
        ("clock", "i4"),  # the row that covers it, or NO_ROW
        ("echo", "?"),  # it has no sound, and is likelier to be the echo of one than to be clutter
        ("echo_hz", "f4"),  # the rate of echoes expected at its moment
        ("lasting", "?"),  # it has no sound, and is likelier to be a run's than to be clutter
        ("surge_hz", "f4"),  # how far the strays of its array's district were then over their usual rate
        ("site_time_s", "f8"),
        ("range_m", "f4"),  # this and the rest are zero where it has no sound
        ("log_odds", "f4"),  # that it belongs to its sound, judged by the sound's other reports
        ("residual", "f4", 3),  # reported less predicted
        ("sigma", "f4", 3),  # the scale expected of it, the calibration's errors included
        ("leverage", "f4", 3),  # the share of its own error that the fit has followed
    ],
    align=True,
)

# Nobody waits for a batch, so it asks for more evidence than the stream and searches less. Noise is
# learned from its members, so it keeps those in the tails.
BATCH_OPTIONS = LocatorOptions(
    # On a wrong map, a hill would excuse the misfits that show the fault.
    hill_reach=0.0,
    # The calibrator judges arrays by a batch's ellipses, and on a wrong map strangers are more common.
    stranger_doubt=0.2,
    split_odds=np.inf,
    publish_odds=3.0,
    closing_odds=3.0,
    withdraw_odds=-2.0,
    join_odds=0.0,
    leave_odds=-1.0,
    firm_odds=4.0,
)


@dataclass(frozen=True, slots=True, eq=False)
class Sounds:
    sounds: Table
    """`SOUND` rows, in order of time."""
    matches: Table
    """A `MATCH` row for each report, in the order given."""
    runs: Sequence[Proposal] = ()
    """The events of lasting and moving sources. They have no onsets, so nothing is learned from them."""
    sounding: Table = field(default_factory=NO_RUNS.copy)
    """Those sources as they stand at the last report, for a batch that carries on from this one."""

    def proposals(self, decided_s: float = 0.0) -> list[Proposal]:
        """Return a proposal for each sound and then for each event of a run, whose track is its index."""
        used = self.matches[["sound", "id"]][self.matches["sound"] != NO_ROW]
        ids = used["id"][np.lexsort((used["id"], used["sound"]))].tolist()
        sounds, stops = self.sounds, np.cumsum(self.sounds["support"]).tolist()
        columns = (sounds[name].tolist() for name in ("support", "kind", "time_s", "region", "position_m"))
        covariances = sounds["covariance_m2"].reshape(-1, 4)[:, [0, 1, 3]].tolist()
        return [
            Proposal(
                track,
                decided_s,
                ids[stop - support : stop],
                kind,
                time_s,
                region,
                Fix(x, y, z, tuple(covariance), float(sounds["log_odds"][track])),
            )
            for track, (stop, covariance, support, kind, time_s, region, (x, y, z)) in enumerate(
                zip(stops, covariances, *columns, strict=True)
            )
        ] + [
            msgspec.structs.replace(event, track=track, decided_s=decided_s)
            for track, event in enumerate(self.runs, len(sounds))
        ]


def associate(
    reports: Table,
    calibration: Calibration,
    reachable: Mask | None = None,
    options: LocatorOptions = BATCH_OPTIONS,
    earlier: Table = NO_RUNS,
) -> Sounds:
    """Find the sounds in `REPORT` rows of any order.

    `reachable`, by array, says whose silence is evidence. By default it is those with a usable report here.
    `earlier` is the `sounding` of the batch before, in the same frames.
    """
    clock_rows, times_s = ClockIndex(calibration.clocks).read(np.ascontiguousarray(reports))
    matches = np.zeros(len(reports), MATCH)
    matches["id"], matches["sound"] = reports["id"], NO_ROW
    matches["clock"], matches["site_time_s"] = clock_rows, times_s
    covered = np.flatnonzero(clock_rows != NO_ROW)
    if not len(covered):
        return Sounds(np.zeros(0, SOUND), matches, sounding=earlier)
    order = covered[np.argsort(times_s[covered], kind="stable")]
    ordered = reports[order]
    ordered["id"], ordered["received_s"] = order, times_s[order]

    scene = lay_out(calibration, range(len(calibration.frames)), options)
    # The rings are long enough never to wrap, so every track is still there at the end.
    memory = with_room(empty_memory(streaming=False), count_arrays(calibration), 4 * len(order) + 4)
    memory = memory._replace(degraded=np.zeros(len(calibration.regions), np.bool_))
    listening = ordered["array"] if reachable is None else np.flatnonzero(reachable[: len(memory.listeners)])
    memory.listeners["usable"][listening] = True
    workspace, clock_rows, times_s = Workspace(), clock_rows[order], times_s[order]
    resume(memory, workspace, earlier, times_s)
    proposed = drive(scene, memory, workspace, ordered, clock_rows, times_s, float(times_s[-1]))
    going_on, end_s = sounding(memory), float(times_s[-1] + RETENTION_S)
    proposed += drive(scene, memory, workspace, ordered[:0], clock_rows[:0], times_s[:0], end_s)

    tracks = memory.tracks[: memory.scratch["last_track"] + 1]
    kept = np.flatnonzero((tracks["serial"] != NOBODY) & (tracks["number"] != NOBODY))
    kept = kept[tracks["odds"][kept] >= options.closing_odds]
    kept = kept[np.argsort(tracks["source"][kept, 3], kind="stable")]
    sounds = np.zeros(len(kept), SOUND)
    _describe(scene, memory, kept, sounds, matches)
    return Sounds(sounds, matches, _standing_runs(proposed, matches), going_on)


def _standing_runs(proposed: list[Proposal], matches: Table) -> list[Proposal]:
    """Return the runs' events that were not retracted, with their reports' ids in place of their rows."""
    ids, free = matches["id"], matches["sound"] == NO_ROW
    return [
        msgspec.structs.replace(
            event,
            report_ids=sorted(ids[rows].tolist()),
            kin_ids=tuple(ids[list(event.kin_ids)].tolist()),
        )
        for event in {event.track: event for event in proposed}.values()
        if len(rows := [row for row in event.report_ids if free[row]]) >= 3
    ]


@compiled_whole
def _describe(scene: Scene, memory: Memory, serials: Ints, sounds: Table, matches: Table) -> None:
    for serial in range(1, memory.scratch["last_heard"] + 1):
        heard, match = at(memory.heard, serial), matches[at(memory.reports, serial)["id"]]
        match["echo"] = heard["echo_hz"] > heard["clutter_hz"]
        match["lasting"] = heard["lasting_hz"] > heard["clutter_hz"]
        match["surge_hz"] = heard["district_surge_hz"]
        match["echo_hz"] = heard["echo_hz"] / heard["stray_focus"]
    for index in range(len(serials)):
        track, sound = memory.tracks[serials[index]], sounds[index]
        if is_on_quiet_site(track) and track["source"][0] != track["fitted_at"][0]:
            # Late reports have moved it since its last fit, and on vague clocks its covariance is then stale.
            refit(scene, memory, track)
        sound["time_s"], sound["kind"], sound["region"] = track["source"][3], track["kind"], track["region"]
        sound["support"], sound["log_odds"] = track["count"], track["odds"]
        for axis in range(3):
            sound["position_m"][axis] = track["source"][axis]
        covariance = sound["covariance_m2"]
        covariance[0, 0], covariance[0, 1], covariance[1, 1] = published_covariance(scene, memory, track)
        covariance[1, 0] = covariance[0, 1]
        for k in range(track["count"]):
            match = matches[at(memory.reports, track["members"][k])["id"]]
            seen = compare(scene.laws, track, at(memory.heard, track["members"][k]))
            match["sound"], match["echo"], match["lasting"] = index, False, False
            match["range_m"], match["log_odds"] = seen.range_m, track["gains"][k]
            time_weight, direction_weight = robust_weights(scene.laws, seen)
            for part, row in enumerate((seen.time, seen.azimuth, seen.elevation)):
                match["residual"][part], match["sigma"][part] = row.residual, row.variance**0.5
                match["leverage"][part] = leverage(
                    track["covariance"], row, direction_weight if part else time_weight
                )
