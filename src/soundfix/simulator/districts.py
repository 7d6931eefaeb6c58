"""A world that is too large for one process, made district by district.

A district is the arrays of some neighbouring gateways, and the ground nearest to them. Its sounds, and what
its arrays make of all the sounds in reach, come from random streams of its own. So a process can make any
set of districts alone, and they are the same whichever process makes them.
"""

from collections.abc import Iterable, Iterator
from dataclasses import replace

import numpy as np
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.simulator.hearing import MAX_RANGE_M
from soundfix.simulator.radio import DELIVERY, deliveries
from soundfix.simulator.sounds import busyness, draw_sounds
from soundfix.simulator.stage import Stage, random_stream

SOUND_BITS = 32
"""A sound's id is its row among its district's sounds, with the district's number above this many bits."""

_SLACK_M = 150.0  # for a saw that strays from its raster cell, and for a sound on top of another


class Districts:
    """The districts of a stage, which has the site's layout but none of its sounds."""

    def __init__(self, stage: Stage) -> None:
        self.stage = stage
        scenario, land = stage.scenario, stage.land
        self._xy_m = stage.fleet.placements["position_m"][:, :2].copy()
        _, gateway, sizes = np.unique(stage.fleet.devices["gateway"], return_inverse=True, return_counts=True)
        centres_m = np.column_stack([np.bincount(gateway, axis_m) / sizes for axis_m in self._xy_m.T])
        self.count = int(np.clip(round(scenario.num_arrays / scenario.district_arrays), 1, len(sizes)))
        self.of_array: Ints = _divide(centres_m, sizes, self.count)[gateway]
        self._arrays, self._cells = KDTree(self._xy_m), KDTree(land.cells_m)
        self._of_cell: Ints = self.of_array[self._arrays.query(land.cells_m)[1]]
        self._reach_m = MAX_RANGE_M + land.cell_size_m / np.sqrt(2) + _SLACK_M
        weights = busyness(land, self._stream("busy")) if scenario.uneven else np.ones(len(land.cells_m))
        self._cell_shares = weights / weights.sum()
        self.sound_shares: Floats = np.bincount(self._of_cell, self._cell_shares, self.count).astype(float)
        self._reflectors_m = land.draw_reflectors(self._stream("reflectors"))

    def _stream(self, purpose: str) -> np.random.Generator:
        return random_stream(self.stage.scenario, self.stage.seed, purpose)

    def shard(self, index: int, count: int) -> range:
        """Neighbours go to different shards, so that a busy tract is shared out."""
        return range(index, self.count, count)

    def arrays(self, district: int) -> Ints:
        return np.flatnonzero(self.of_array == district)

    def listeners(self, district: int) -> Ints:
        """Its own arrays, and every other that could hear one of its sounds."""
        cells_m = self.stage.land.cells_m[self._of_cell == district]
        return np.union1d(self.arrays(district), _within(self._arrays, cells_m, self._reach_m))

    def sounds(self, district: int) -> Table:
        """Those made on its ground, in time order."""
        stage, own = self.stage, self._of_cell == district
        rate = stage.scenario.events_per_array_s * self.sound_shares[district]
        return draw_sounds(
            replace(stage.scenario, events_per_array_s=rate),
            replace(stage.land, cells_m=stage.land.cells_m[own]),
            self._stream(f"sounds {district}"),
            np.zeros((0, 3)),
            self._cell_shares[own],
        )

    def deliveries(self, district: int) -> Iterator[Table]:
        """Its arrays' deliveries in order of receipt, with the site's array numbers and sound ids."""
        arrays = self.arrays(district)
        stage, sound_ids = self._local_stage(district, arrays)
        # A detection that no sound caused has event 0, even where there are no sounds.
        sound_ids = np.append(sound_ids, 0)
        for delivered in deliveries(stage):
            detections = delivered["detection"]
            detections["array"] = arrays[detections["array"]]
            detections["event"] = sound_ids[detections["event"]]
            yield delivered

    def _local_stage(self, district: int, arrays: Ints) -> tuple[Stage, Ints]:
        """Its arrays as a site of their own among the sounds in reach, and those sounds' ids."""
        stage, xy_m = self.stage, self._xy_m[arrays]
        low_m, high_m = xy_m.min(axis=0) - MAX_RANGE_M, xy_m.max(axis=0) + MAX_RANGE_M

        def near(position_m: Floats) -> Ints:
            return np.flatnonzero(((low_m <= position_m[:, :2]) & (position_m[:, :2] <= high_m)).all(axis=1))

        parts, ids = [], []
        for other in np.unique(self._of_cell[_within(self._cells, xy_m, self._reach_m)]).tolist():
            sounds = self.sounds(other)
            rows = near(sounds["position_m"])
            parts.append(sounds[rows])
            ids.append((other << SOUND_BITS) + rows)
        sounds = np.concatenate(parts)
        order = np.argsort(sounds["time_s"], kind="stable")
        placements, clocks = stage.fleet.placements[arrays], stage.fleet.clocks[arrays]
        placements["array"] = clocks["array"] = np.arange(len(arrays))
        names = [stage.fleet.names[array] for array in arrays.tolist()]
        devices = stage.fleet.devices[arrays]
        local = replace(
            stage,
            # The name seeds the streams of hearing and of the radio.
            scenario=replace(
                stage.scenario, name=f"{stage.scenario.name} {district}", num_arrays=len(arrays)
            ),
            fleet=replace(stage.fleet, names=names, devices=devices, placements=placements, clocks=clocks),
            sounds=sounds[order],
            reflectors_m=self._reflectors_m[near(self._reflectors_m)],
        )
        return local, np.concatenate(ids)[order]

    def merged(self, districts: Iterable[int]) -> Iterator[Table]:
        """The deliveries of several districts, in order of receipt."""
        streams = {district: self.deliveries(district) for district in districts}
        made_until_s = dict.fromkeys(streams, -np.inf)
        waiting = np.zeros(0, DELIVERY)
        while made_until_s:
            behind = min(made_until_s, key=made_until_s.__getitem__)
            if (delivered := next(streams[behind], None)) is None:
                del made_until_s[behind]
            elif len(delivered):
                made_until_s[behind] = delivered["received_s"][-1]
                waiting = np.concatenate([waiting, delivered])
            settled = waiting["received_s"] <= min(made_until_s.values(), default=np.inf)
            if settled.any():
                due, waiting = waiting.compress(settled), waiting.compress(~settled)
                yield due.take(np.argsort(due["received_s"], kind="stable"))

    def whole(self) -> tuple[Stage, Iterator[Table]]:
        """The stage with every sound, and all the deliveries, whose events are rows of those sounds."""
        parts = [self.sounds(district) for district in range(self.count)]
        first_row = np.cumsum([0, *map(len, parts)])
        sounds = np.concatenate(parts)
        order = np.argsort(sounds["time_s"], kind="stable")
        rank = np.append(np.argsort(order), 0)

        def renumbered() -> Iterator[Table]:
            for delivered in self.merged(range(self.count)):
                district, row = np.divmod(delivered["detection"]["event"], 1 << SOUND_BITS)
                delivered["detection"]["event"] = rank[first_row[district] + row]
                yield delivered

        return replace(self.stage, sounds=sounds.take(order)), renumbered()


def _within(tree: KDTree, points_m: Floats, reach_m: float) -> Ints:
    """The tree's points that are within reach of any of these."""
    pairs = KDTree(points_m).sparse_distance_matrix(tree, reach_m, output_type="ndarray")
    return np.unique(pairs["j"])


def _divide(points_m: Floats, sizes: Ints, count: int) -> Ints:
    """Numbers the points into compact groups of about equal size, by cutting across the longer side."""
    group = np.zeros(len(points_m), np.int64)
    if count > 1:
        order, low = np.argsort(points_m[:, np.ptp(points_m, axis=0).argmax()], kind="stable"), count // 2
        middles = np.cumsum(sizes[order]) - sizes[order] / 2
        cut = np.clip(middles.searchsorted(sizes.sum() * low / count), low, len(order) - (count - low))
        group[order[:cut]] = _divide(points_m[order[:cut]], sizes[order[:cut]], low)
        group[order[cut:]] = low + _divide(points_m[order[cut:]], sizes[order[cut:]], count - low)
    return group
