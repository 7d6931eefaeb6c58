"""A third generator of worlds, with a switch for each assumption that could go either way.

    python -m bench.third_world --out world --seed 1 wind_mps=8 wind_turns=0 layout=grid

It shares nothing with the product or the other two. Its laws are the plainest that meet the description of
a forest, so that a fit to the other generators' habits shows. `bench.other_physics` sweeps the switches.
"""

import argparse
import json
from collections.abc import Iterable
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from types import SimpleNamespace as Columns

import numpy as np
from pyproj import Proj
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

START_S = 1_799_150_000.0
ARRAYS_PER_KM2, EVENTS_HZ_PER_ARRAY = 800 / 60, 30 / 800
KINDS = ("gunshot", "chainsaw", "other")
HALF_RANGE_M = np.array([800.0, 550.0, 620.0])
STRIP_M = np.array([1500.0, 500.0])
PATHS = ("direct", "echo", "false")


@dataclass(frozen=True)
class Switches:
    arrays: int = 200
    duration_s: float = 400.0
    layout: str = "uniform"  # or grid, or lobes: two parts and a thin strip
    aspect: float = 1.3  # the site's length over its width
    hills_m: float = 15.0  # the sigma of the ground's height
    hill_length_m: float = 2000.0
    array_height_m: float = 2.0  # arrays stand up to this far above the ground
    tilt_deg: float = 30.0
    lean_deg: float = 0.0  # a tilt that all arrays share
    margin_m: float = 0.0  # how far outside the site sounds are made
    spot_share: float = 0.0  # of the sounds come from six spots
    crowd: float = 0.0  # a bell of sounds is added, whose middle is this many times as dense as the peak
    crowd_m: float = 400.0  # its sigma
    crowd_at: float = 0.0  # how far it lies from the site's middle toward a corner
    wind_mps: float = 3.0
    gust_mps: float = 0.0
    wind_turns: float = 0.0  # the share of the path's wind that the array's own air has
    temperature_c: float = 22.0
    warming_c: float = 0.5  # over the whole recording
    lapse_c_per_km: float = 0.0  # of height
    speed_law: str = "linear"  # or root, or a fixed 343
    humidity: float = 0.0  # relative, 0 to 1
    thermometer_noise_c: float = 0.3
    thermometer_bias_c: float = 0.5  # each one's own
    thermometer_shared_c: float = 0.0
    thermometer_share: float = 0.25
    directions: str = "mixture"  # or fisher
    direction_deg: float = 3.0  # the median error
    array_spread: float = 0.2  # the sigma of the logarithm of each array's own direction error
    direction_bias_deg: float = 0.0  # fixed on each path
    reliability: str = "loose"  # or useless, or constant
    level: int = 1
    bias: str = "field"  # a path's delay is fixed by: array, cell, field or range
    bias_s: float = 0.003
    bias_cell_m: float = 150.0
    faint_late_s: float = 0.004  # the mean lateness at the half range
    shot_jitter_s: float = 0.002
    saw_jitter_s: float = 0.025
    fade: float = 0.15  # the width of the detection's fall, in half ranges
    dead_s: float = 0.05
    echo_share: float = 0.12
    reflectors_per_km2: float = 5.0
    false_share: float = 0.15
    wrong_label_share: float = 0.1
    shots: float = 0.3  # shares of the events; the rest are `other`
    saws: float = 0.35
    volley_gap_s: float = 0.8
    rev_gap_s: float = 4.0
    wander_s: float = 0.0005  # of a clock's random walk in 100 s
    radio: str = "lognormal"  # or exponential, which has no least delay
    order: str = "received"  # or, with no `received`: true, or own
    seq_wrap: int = 2**32
    ties: int = 8
    tie_accuracy_m: float = 8.0
    wrong_ties: int = 0
    lat: float = -3.4
    lon: float = -62.2


class Waves:
    """Smooth random fields of unit variance over the plane, as sums of plane waves."""

    def __init__(self, rng, length_m, count=1):
        self.number = rng.normal(0, 2 * np.pi / length_m / np.sqrt(2), (count, 8, 2))
        self.phase = rng.uniform(0, 2 * np.pi, (count, 8))

    def at(self, xy_m, field=0):
        return np.cos(np.vecdot(self.number[field], xy_m[:, None, :2]) + self.phase[field]).sum(axis=1) / 2


class Forest:
    """The ground, the air and the arrays."""

    def __init__(self, on, rng):
        self.on, self.rng, count = on, rng, on.arrays
        self.size_m = 1e3 * np.sqrt(count / ARRAYS_PER_KM2 * np.array([on.aspect, 1 / on.aspect]))
        self.ground = Waves(rng, on.hill_length_m)
        self.wind = on.wind_mps * np.exp(2j * np.pi * rng.random())
        self.gusts = Waves(rng, 60.0, 2)
        self.xyz_m = self.on_ground(self._layout(), rng.uniform(0.5, 1, count) * on.array_height_m)
        lean = np.exp(2j * np.pi * rng.random(count)) * rng.uniform(0, on.tilt_deg, count) + on.lean_deg
        tilt = Rotation.from_rotvec(np.column_stack([lean.real, lean.imag, np.zeros(count)]), degrees=True)
        self.map_from_array = tilt * Rotation.from_rotvec(np.outer(rng.uniform(0, 7, count), [0, 0, 1]))
        self.names = [f"n{number:05d}" for number in rng.permutation(count)]

    def _layout(self):
        count = self.on.arrays
        if self.on.layout != "grid":
            return self.anywhere(count)
        columns = round(np.sqrt(count * self.on.aspect))
        cell = np.column_stack(np.divmod(np.arange(count), columns)[::-1])
        jittered = cell + 0.5 + self.rng.uniform(-0.3, 0.3, (count, 2))
        return (jittered / [columns, -(-count // columns)] - 0.5) * self.size_m

    def anywhere(self, count, margin_m=0.0):
        xy_m = self.rng.uniform(-0.5, 0.5, (count, 2)) * (self.size_m + 2 * margin_m)
        if self.on.layout == "lobes":
            xy_m[:, 0] += np.sign(xy_m[:, 0]) * STRIP_M[0] / 2
            strip = self.rng.random(count) < STRIP_M.prod() / self.size_m.prod()
            xy_m[strip] = self.rng.uniform(-0.5, 0.5, (strip.sum(), 2)) * STRIP_M
        return xy_m

    def on_ground(self, xy_m, above_m):
        return np.column_stack([xy_m, self.on.hills_m * self.ground.at(xy_m) + above_m])

    def temperature_c(self, z_m, time_s):
        on = self.on
        return on.temperature_c + on.warming_c * time_s / on.duration_s - on.lapse_c_per_km * z_m / 1e3

    def speed_mps(self, z_m, time_s):
        celsius = self.temperature_c(z_m, time_s)
        laws = {"linear": 331.4 + 0.6 * celsius, "root": 20.05 * np.sqrt(273.15 + celsius)}
        vapour = self.on.humidity * 0.00603 * np.exp(17.27 * celsius / (celsius + 237.3))
        return laws.get(self.on.speed_law, np.full_like(celsius, 343.0)) * (1 + 0.16 * vapour)

    def wind_mps(self, time_s):
        when = np.column_stack([time_s, 0 * time_s])
        wind = self.wind + self.on.gust_mps * (self.gusts.at(when, 0) + 1j * self.gusts.at(when, 1))
        return np.column_stack([wind.real, wind.imag, 0 * time_s])

    def travel_s(self, from_m, to_m, time_s):
        range_m = np.linalg.norm(to_m - from_m, axis=1)
        tailwind_mps = np.vecdot(self.wind_mps(time_s), to_m - from_m) / range_m
        return range_m / (self.speed_mps((from_m + to_m)[:, 2] / 2, time_s) + tailwind_mps)


def joined(*tables):
    return Columns(**{name: np.concatenate([vars(t)[name] for t in tables]) for name in vars(tables[0])})


def picked(table, rows):
    return Columns(**{name: column[rows] for name, column in vars(table).items()})


def unit(vectors):
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def make_sounds(forest):
    """Volleys of shots, chainsaws that rev for minutes, and single others."""
    on, rng, lead_s = forest.on, forest.rng, 300.0
    total = EVENTS_HZ_PER_ARRAY * on.arrays * (on.duration_s + lead_s)
    crowd_share = on.crowd * 2 * np.pi * on.crowd_m**2 / forest.size_m.prod()
    total *= 1 + crowd_share
    habits = [(on.shots, 2, on.volley_gap_s), (on.saws, 30, on.rev_gap_s), (1 - on.shots - on.saws, 1, 0)]
    parts, spots_m = [], forest.anywhere(6) if on.spot_share else None
    for kind, (share, repeats, gap_s) in enumerate(habits):
        counts = rng.geometric(1 / repeats, round(total * share / repeats))
        source = np.repeat(np.arange(len(counts)), counts)
        elapsed_s = np.cumsum(gap_s * rng.uniform(0.4, 1.6, len(source)))
        elapsed_s -= elapsed_s[np.searchsorted(source, source)]
        time_s = rng.uniform(-lead_s, on.duration_s, len(counts))[source] + elapsed_s
        xy_m = forest.anywhere(len(counts), on.margin_m)
        if num_fixed := round(on.spot_share * len(counts)):
            xy_m[:num_fixed] = rng.normal(rng.choice(spots_m, num_fixed), 15.0)
        if crowding := round(len(counts) * crowd_share / (1 + crowd_share)):
            xy_m[-crowding:] = rng.normal(on.crowd_at * forest.size_m / 2, on.crowd_m, (crowding, 2))
        xyz_m = forest.on_ground(xy_m, 1.5)[source]
        parts.append(Columns(time_s=time_s, xyz_m=xyz_m, kind=np.full(len(source), kind)))
    sounds = joined(*parts)
    order = np.argsort(sounds.time_s)
    return picked(sounds, order[(sounds.time_s[order] > 0) & (sounds.time_s[order] < on.duration_s)])


def path_bias_s(forest, array, source_m, range_m):
    on, rng = forest.on, forest.rng
    if on.bias == "array":
        return on.bias_s * rng.normal(size=on.arrays)[array]
    if on.bias == "field":
        return on.bias_s * Waves(rng, 4 * on.bias_cell_m, on.arrays).at(source_m, array)
    cells = np.column_stack([array, source_m[:, :2] // on.bias_cell_m])
    path = np.unique(cells, axis=0, return_inverse=True)[1]
    draw = rng.normal(size=len(path))[path]
    return on.bias_s * (draw if on.bias == "cell" else np.abs(draw) * range_m / 500)


def hear(forest, sounds):
    """Direct arrivals and echoes, before the array's errors of direction."""
    on, rng = forest.on, forest.rng
    pairs = KDTree(sounds.xyz_m).sparse_distance_matrix(KDTree(forest.xyz_m), 2000, output_type="ndarray")
    faint = pairs["v"] / HALF_RANGE_M[sounds.kind[pairs["i"]]]
    heard = rng.random(len(pairs)) < 1 / (1 + np.exp((faint - 1) / on.fade))
    event, array, range_m, faint = (column[heard] for column in (pairs["i"], pairs["j"], pairs["v"], faint))
    source_m, array_m, time_s = sounds.xyz_m[event], forest.xyz_m[array], sounds.time_s[event]
    jitter_s = np.array([on.shot_jitter_s, on.saw_jitter_s, 0.008])[sounds.kind[event]]
    late_s = on.faint_late_s * faint**2
    onset_s = time_s + rng.normal(0, jitter_s) + rng.exponential(late_s)
    onset_s += path_bias_s(forest, array, source_m, range_m)
    drift = on.wind_turns * forest.wind_mps(time_s) / 340
    bend = np.column_stack([Waves(rng, 600, on.arrays).at(source_m, array) for _ in range(3)])
    direct = Columns(
        event=event,
        array=array,
        path=0 * event,
        kind=sounds.kind[event],
        faint=faint,
        time_s=onset_s + forest.travel_s(source_m, array_m, time_s),
        toward=unit(unit(source_m - array_m) + drift + np.radians(on.direction_bias_deg) * bend),
        sigma_time_s=np.sqrt(jitter_s**2 + 2 * late_s**2 + (on.bias != "array") * on.bias_s**2),
    )
    count = max(1, round(on.reflectors_per_km2 * on.arrays / ARRAYS_PER_KM2))
    reflectors_m = forest.on_ground(forest.anywhere(count), 10.0)
    wall_m = reflectors_m[KDTree(reflectors_m).query(array_m)[1]]
    detour_s = forest.travel_s(source_m, wall_m, time_s) + forest.travel_s(wall_m, array_m, time_s)
    bounced = {"path": 0 * event + 1, "time_s": onset_s + detour_s, "toward": unit(wall_m - array_m)}
    echoes = Columns(**vars(direct) | bounced | {"faint": faint + 0.2})
    echoed = rng.random(len(event)) < on.echo_share
    return joined(picked(direct, ~echoed | (rng.random(len(event)) < 0.5)), picked(echoes, echoed))


def detect(forest, heard):
    """Add false detections, and drop whatever falls in an array's dead time."""
    on, rng = forest.on, forest.rng
    count = round(len(heard.event) * on.false_share / (1 - on.false_share))
    false = Columns(
        event=np.full(count, -1),
        array=rng.integers(on.arrays, size=count),
        path=np.full(count, 2),
        kind=rng.integers(len(KINDS), size=count),
        faint=rng.uniform(0.3, 1.3, count),
        time_s=rng.uniform(0, on.duration_s, count),
        toward=unit(rng.normal(size=(count, 3)) * [1, 1, 0.3]),
        sigma_time_s=np.zeros(count),
    )
    heard = joined(heard, false)
    heard = picked(heard, np.lexsort((heard.time_s, heard.array)))
    return picked(heard, np.append(True, (np.diff(heard.time_s) > on.dead_s) | (np.diff(heard.array) > 0)))


def add_directions(forest, heard):
    on, rng, count = forest.on, forest.rng, len(heard.event)
    own = rng.lognormal(0, on.array_spread, on.arrays)[heard.array]
    sigma = np.radians(on.direction_deg) / 1.5 * own * (0.5 + 0.7 * heard.faint)
    noisy = sigma * np.where(rng.random(count) < (0.1 if on.directions == "mixture" else 0), 4, 1)
    stretch = 1.6 if on.directions == "mixture" else 1.0
    local = forest.map_from_array[heard.array].inv().apply(heard.toward)
    heard.doa = unit(local + noisy[:, None] * rng.normal(size=(count, 3)) * [1, 1, stretch])
    heard.sigma_azimuth_rad, heard.sigma_elevation_rad = sigma, stretch * sigma
    loose = 1 / (1 + noisy * rng.lognormal(0, 0.5, count) / 0.08) + rng.normal(0, 0.1, on.arrays)[heard.array]
    laws = {"loose": loose, "useless": rng.random(count), "constant": np.ones(count)}
    heard.reliability = laws[on.reliability].clip(0.01, 1)


def write_reports(forest, heard, out):
    on, rng, count, array = forest.on, forest.rng, len(heard.event), heard.array
    steps_s = rng.normal(0, on.wander_s / 10, (on.arrays, int(heard.time_s.max()) + 2))
    clock_s = heard.time_s * (1 + rng.uniform(-2e-5, 2e-5, on.arrays)[array])
    clock_s += rng.uniform(-3, 3, on.arrays)[array] + steps_s.cumsum(axis=1)[array, heard.time_s.astype(int)]
    seq = np.arange(count) % on.seq_wrap
    wrong = rng.random(count) < on.wrong_label_share
    label = (heard.kind + wrong * rng.integers(1, len(KINDS), count)) % len(KINDS)
    level_db = 45 - 20 * np.log10(heard.faint) + rng.normal(0, 3, count)
    celsius = forest.temperature_c(forest.xyz_m[array, 2], heard.time_s)
    celsius += rng.normal(on.thermometer_shared_c, on.thermometer_bias_c, on.arrays)[array]
    celsius += rng.normal(0, on.thermometer_noise_c, count)
    has_thermometer = rng.random(on.arrays) < on.thermometer_share

    sent = np.flatnonzero(rng.random(count) > 0.03)
    rows = np.concatenate([sent, sent[rng.random(len(sent)) < 0.05]])
    radios = {
        "lognormal": rng.lognormal(np.log(0.25), 0.35, len(rows)),
        "exponential": rng.exponential(0.17, len(rows)),
    }
    late_s = (rng.random(len(rows)) < 0.03) * rng.uniform(1, 10, len(rows))
    received_s = heard.time_s[rows] + radios[on.radio] + late_s
    order = np.argsort({"received": received_s, "true": heard.time_s[rows], "own": clock_s[rows]}[on.order])

    def report(row, at_s):
        line = {"array": forest.names[array[row]], "boot": 1, "seq": int(seq[row]), "kind": KINDS[label[row]]}
        line |= {"time": round(START_S + clock_s[row], 6), "doa": heard.doa[row].round(3).tolist()}
        line["reliability"] = round(float(heard.reliability[row]), 2)
        hints = (
            ("level_db", on.level, round(float(level_db[row]), 1)),
            ("temperature_c", has_thermometer[array[row]], round(float(celsius[row]), 1)),
            ("received", on.order == "received", round(START_S + float(at_s), 4)),
        )
        return line | {name: value for name, present, value in hints if present}

    def origin(row):
        event = int(heard.event[row]) if heard.event[row] >= 0 else None
        line = {"event": event, "path": PATHS[heard.path[row]], "time": START_S + heard.time_s[row]}
        sigmas = ("sigma_time_s", "sigma_azimuth_rad", "sigma_elevation_rad") * int(heard.path[row] == 0)
        return line | {name: vars(heard)[name][row] for name in sigmas}

    write_lines(out / "reports.jsonl", map(report, rows[order], received_s[order]))
    write_lines(out / "truth/origins.jsonl", map(origin, rows[order]))


def write_ties(forest, out):
    on, rng = forest.on, forest.rng
    arrays = rng.choice(on.arrays, on.ties, replace=False)
    xy_m = forest.xyz_m[arrays, :2] + rng.normal(0, on.tie_accuracy_m / 1.51, (on.ties, 2))
    xy_m[: on.wrong_ties] += rng.normal(0, 150, (on.wrong_ties, 2))
    lons, lats = Proj(proj="aeqd", lat_0=on.lat, lon_0=on.lon, ellps="WGS84")(*xy_m.T, inverse=True)
    rows = [
        f"{forest.names[array]},{lat:.6f},{lon:.6f},{on.tie_accuracy_m}\n"
        for array, lat, lon in zip(arrays, lats, lons, strict=True)
    ]
    (out / "ties.csv").write_text("array,lat,lon,accuracy_m\n" + "".join(rows))


def write_truth(forest, sounds, seed, out):
    on = forest.on
    header = {"format": 1, "scenario": "fernmoor", "seed": seed, "switches": asdict(on)}
    header |= {"start": START_S, "end": START_S + on.duration_s, "origin": {"lat": on.lat, "lon": on.lon}}
    write_lines(out / "truth/world.json", [header])
    speed_mps, wind_mps = forest.speed_mps(sounds.xyz_m[:, 2], sounds.time_s), forest.wind_mps(sounds.time_s)
    events = (
        {"event": row, "time": START_S + sounds.time_s[row], "x": x, "y": y, "z": z}
        | {"kind": KINDS[sounds.kind[row]], "speed_mps": speed_mps[row], "wind_mps": [*wind_mps[row, :2]]}
        for row, (x, y, z) in enumerate(sounds.xyz_m)
    )
    write_lines(out / "truth/events.jsonl", events)
    turns = forest.map_from_array.as_quat(scalar_first=True).tolist()
    placements = (
        {"array": name, "from": START_S, "until": None, "x": x, "y": y, "z": z, "orientation": turn}
        for name, (x, y, z), turn in zip(forest.names, forest.xyz_m, turns, strict=True)
    )
    write_lines(out / "truth/arrays.jsonl", placements)


def write_lines(path: Path, lines: Iterable[dict]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("w") as file:
        file.writelines(json.dumps(line, separators=(",", ":")) + "\n" for line in lines)


def write_world(on: Switches, seed: int, out: Path) -> None:
    forest = Forest(on, np.random.default_rng(seed))
    sounds = make_sounds(forest)
    heard = detect(forest, hear(forest, sounds))
    add_directions(forest, heard)
    write_reports(forest, heard, out)
    write_ties(forest, out)
    write_truth(forest, sounds, seed, out)


def parse_switches(words: Iterable[str]) -> Switches:
    """From words such as `wind_mps=8`."""
    usual, settings = Switches(), dict(word.split("=") for word in words)
    return replace(usual, **{name: type(getattr(usual, name))(text) for name, text in settings.items()})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("switches", nargs="*", metavar="NAME=VALUE")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", type=Path, required=True)
    args = parser.parse_args()
    write_world(parse_switches(args.switches), args.seed, args.out)
