"""From detections to deliveries: dead time, heartbeats, counters, clocks and the radio.

A world is made a slice of time at a time, so memory does not grow with its length. Whatever falls beyond
a slice waits for the next, so the deliveries of all slices are in order of receipt.
"""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from soundfix.formats.frames import SEQ_MODULUS, TICKS_PER_S
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.jit import compiled
from soundfix.simulator.detector import DETECTION
from soundfix.simulator.fleet import row_in_force
from soundfix.simulator.hearing import Propagation
from soundfix.simulator.laws import BEAT, HEARTBEAT
from soundfix.simulator.stage import Stage, random_stream

DELIVERY = np.dtype(
    [
        ("detection", DETECTION),
        ("boot", "i8"),
        ("seq", "i8"),
        ("array_time_s", "f8"),  # the onset on the array's clock, from the world's start
        ("received_s", "f8"),
    ]
)

_SOUNDS_PER_SLICE = 1000
_MAX_SLICE_S = 600.0
_MAX_QUIET_SLICE_S = 6 * 3600.0
_EARLIEST_ONSET_S = 1.0  # noise cannot put an onset this long before its sound
_BACKLOG_REPORTS_PER_S = 10.0  # what one array's radio can send once it is back


def deliveries(stage: Stage) -> Iterator[Table]:
    """Tables of DELIVERY, in order of receipt, repeats included."""
    scenario = stage.scenario
    hearing, transmitters = Propagation(stage), _Transmitters(stage)
    slice_s = min(
        _SOUNDS_PER_SLICE / scenario.events_per_s, _MAX_QUIET_SLICE_S if scenario.quiet else _MAX_SLICE_S
    )
    edges_s = np.linspace(0, scenario.end_s + _EARLIEST_ONSET_S, int(scenario.end_s / slice_s) + 2).tolist()
    # A slice's false alarms follow its sounds, and must not be spread from a busy spell over the quiet hours.
    edges_s = sorted([*edges_s, *stage.busy_s])
    unsent, in_flight = np.zeros(0, DETECTION), np.zeros(0, DELIVERY)
    for from_s, until_s in pairwise(edges_s):
        settled_s = np.inf if until_s == edges_s[-1] else until_s - _EARLIEST_ONSET_S
        unsent = np.concatenate(
            [unsent, hearing.detect(from_s, until_s), _heartbeats(stage, from_s, until_s)]
        )
        due, unsent = _split(unsent, unsent["onset_s"], settled_s)
        in_flight = np.concatenate([in_flight, transmitters.send(due)])
        arrived, in_flight = _split(in_flight, in_flight["received_s"], settled_s)
        yield arrived


def _split(table: Table, time_s: Floats, limit_s: float) -> tuple[Table, Table]:
    """The rows before the limit and the rest, each in time order."""
    order = np.argsort(time_s, kind="stable")
    cut = np.count_nonzero(time_s < limit_s)
    return table.take(order[:cut]), table.take(order[cut:])


def _heartbeats(stage: Stage, from_s: float, until_s: float) -> Table:
    period_s, count, fleet = stage.scenario.heartbeat_s, stage.scenario.num_arrays, stage.fleet
    if not period_s:
        return np.zeros(0, DETECTION)
    beats = np.arange(from_s // period_s, until_s // period_s + 1)
    time_s = (beats + fleet.devices["heartbeat_phase"][:count, None]) * period_s
    first_placement = np.searchsorted(fleet.placements["array"], np.arange(count))
    since_s = fleet.placements["from_s"][first_placement].clip(from_s)
    due = (time_s >= since_s[:, None]) & (time_s < until_s)
    heartbeats = np.zeros(np.count_nonzero(due), DETECTION)
    heartbeats["array"], heartbeats["onset_s"] = np.nonzero(due)[0], time_s[due]
    heartbeats["path"], heartbeats["kind"] = BEAT, HEARTBEAT
    for absent in ("doa", "reliability", "level_db"):
        heartbeats[absent] = np.nan
    return heartbeats


class _Transmitters:
    """The state that each array carries from one report to the next."""

    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._rng = random_stream(stage.scenario, stage.seed, "radio")
        fleet = stage.fleet
        count = len(fleet.names)
        self._deaf_until_s = np.full(count, -np.inf)
        self._counters = np.full((count, 2), -1)  # boot and next seq
        self._backlog = np.zeros(count)
        self._outage_s = np.full((count, 2), np.inf)
        outages = fleet.changes[fleet.changes["change"] == "outage"]
        self._outage_s[outages["array"]] = np.column_stack([outages["time_s"], outages["until_s"]])

    def send(self, detections: Table) -> Table:
        """Deliveries, in no order, of detections that are in order of onset."""
        fleet = self._stage.fleet
        detections = detections[self._awake(detections)]
        array, onset_s = detections["array"].copy(), detections["onset_s"].copy()
        clock = row_in_force(fleet.clocks, array, onset_s)
        # A stranger has no place, so its thermometer reads the air at some real array's.
        placed = array % self._stage.scenario.num_arrays
        position_m = fleet.placements["position_m"][row_in_force(fleet.placements, placed, onset_s)]
        reading_c = self._stage.air.temperature_c(position_m, onset_s) + self._rng.normal(0, 0.2, len(array))
        detections["temperature_c"] = reading_c + fleet.devices["thermometer_bias_c"][array]

        sent = np.zeros(len(detections), DELIVERY)
        sent["detection"] = detections
        sent["boot"] = boot = fleet.clocks["boot"][clock]
        seq = _count(array, boot, fleet.clocks["first_seq"][clock], self._counters)
        sent["seq"] = seq % fleet.devices["seq_modulus"][array]
        sent["array_time_s"] = onset_s + fleet.clock_error_s(clock, onset_s)
        if self._stage.scenario.framed:
            start_s = self._stage.start_unix_s
            ticks = np.rint((start_s + sent["array_time_s"]).clip(0) * TICKS_PER_S)
            sent["seq"], sent["array_time_s"] = sent["seq"] % SEQ_MODULUS, ticks / TICKS_PER_S - start_s
        sent["received_s"] = self._leaves_s(array, onset_s)
        return self._over_the_air(sent)

    def _awake(self, detections: Table) -> Mask:
        array, onset_s = detections["array"], detections["onset_s"]
        clocks = self._stage.fleet.clocks
        following = clocks.take(row_in_force(clocks, array, onset_s) + 1, mode="clip")
        until_boot_s = np.where(following["array"] == array, following["from_s"] - onset_s, np.inf)
        awake: Mask = (until_boot_s <= 0) | (until_boot_s > following["off_s"])
        sound = detections["path"] != BEAT
        awake[sound] &= _past_dead_time(
            array[sound], onset_s[sound], self._stage.laws.dead_time_s, self._deaf_until_s
        )
        return awake

    def _leaves_s(self, array: Ints, onset_s: Floats) -> Floats:
        """Reports made in an outage are kept, and sent oldest first beside the live ones when it ends."""
        leaves_s = onset_s.copy()
        down_s, up_s = self._outage_s[array].T
        for row in np.flatnonzero((onset_s >= down_s) & (onset_s < up_s)):
            self._backlog[array[row]] += 1
            leaves_s[row] = up_s[row] + self._backlog[array[row]] / _BACKLOG_REPORTS_PER_S
        return leaves_s

    def _over_the_air(self, sent: Table) -> Table:
        radio, rng, count = self._stage.scenario.radio, self._rng, len(sent)
        devices = self._stage.fleet.devices[sent["detection"]["array"]]
        log_spread = radio.log_spread * np.exp(devices["log_scatter"])
        delay_s = rng.lognormal(np.log(radio.median_delay_s) + devices["log_delay"], log_spread, count)
        delay_s += radio.detector_delay_s * (sent["detection"]["path"] != BEAT)
        late = rng.random(count) < radio.late_share
        sent["received_s"] += delay_s + late * (1 + rng.exponential(radio.late_mean_s - 1, count))
        arrived = sent[rng.random(count) >= radio.lost_share]
        repeats = arrived[rng.random(len(arrived)) < radio.repeated_share]
        repeats["received_s"] += rng.exponential(4 * radio.median_delay_s, len(repeats))
        return np.concatenate([arrived, repeats])


@compiled
def _past_dead_time(array: Ints, onset_s: Floats, dead_time_s: float, deaf_until_s: Floats) -> Mask:
    noticed = np.zeros(len(array), np.bool_)
    for row in range(len(array)):
        if onset_s[row] >= deaf_until_s[array[row]]:
            noticed[row] = True
            deaf_until_s[array[row]] = onset_s[row] + dead_time_s
    return noticed


@compiled
def _count(array: Ints, boot: Ints, first_seq: Ints, counters: Ints) -> Ints:
    seq = np.empty(len(array), np.int64)
    for row in range(len(array)):
        counter = counters[array[row]]
        if counter[0] != boot[row]:
            counter[0], counter[1] = boot[row], first_seq[row]
        seq[row] = counter[1]
        counter[1] += 1
    return seq
