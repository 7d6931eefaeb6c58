"""What the arrays detect: direct sounds, echoes and false alarms, with their errors of time and direction."""

import numpy as np
from scipy.spatial import KDTree
from scipy.special import expit, ndtr

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.simulator.detector import Detector
from soundfix.simulator.land import unit_circle
from soundfix.simulator.laws import BIRD, CRACK, DIRECT, ECHO, FALSE, GUNSHOT, NUM_LABELS
from soundfix.simulator.rifles import shock_origins
from soundfix.simulator.sources import Source
from soundfix.simulator.spells import Shower
from soundfix.simulator.stage import Stage, random_stream

_RAY = np.dtype(
    [
        ("event", "i8"),
        ("kind", "i8"),
        ("source_m", "f8", 3),  # where and when the sound that this array hears set out
        ("time_s", "f8"),
        ("placement", "i8"),
        ("faintness", "f8"),  # range over the half range
    ]
)

MAX_RANGE_M = 1500.0  # about one array in a thousand would detect a shot from here
_PATH_CELL_M = 150.0  # sources much nearer each other than this share their path to an array
_REFERENCE_RANGE_M = 600.0
_NEAR_REFLECTORS = 3
_ECHO_REPLACES_SHARE = 0.4  # the rest of the echoes are extra reports
_ECHO_FAINTNESS = 0.25  # added by the bounce
_PEAL_CHANCES = (1.0, 0.5, 0.25)  # that an array triggers on thunder's first, second and third peal

# Each placement has one random field over the source's position for each thing that a path fixes.
_DELAY, _AZIMUTH, _ELEVATION, _ECHOES, _REFLECTOR = range(5)
_WAVES_PER_FIELD = 4


class Propagation:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._placements = placements = stage.fleet.placements
        self._devices = stage.fleet.devices[placements["array"]]
        self._tree = KDTree(placements["position_m"])
        rng = random_stream(stage.scenario, stage.seed, "paths")
        reflectors_m = stage.land.draw_reflectors(rng) if stage.reflectors_m is None else stage.reflectors_m
        self._reflectors_m = reflectors_m[
            KDTree(reflectors_m).query(placements["position_m"], _NEAR_REFLECTORS)[1]
        ]
        shape = (len(placements), _REFLECTOR + 1, _WAVES_PER_FIELD)
        self._wavenumbers = rng.normal(0, 2 / _PATH_CELL_M, (2, *shape)).astype(np.float32)
        self._phases = rng.uniform(0, 2 * np.pi, shape).astype(np.float32)
        self._rng = random_stream(stage.scenario, stage.seed, "hearing")
        self._false_rng = random_stream(stage.scenario, stage.seed, "false")
        self._detector = Detector(stage, rng)
        # Some arrays stand under a dripping bough, and some in shelter.
        self._exposure = rng.gamma(8, 1 / 8, len(placements))

    def detect(self, from_s: float, until_s: float) -> Table:
        """Detections of the sounds made in this span, and its false alarms, before any dead time."""
        stage = self._stage
        heard = self._received(self._bangs(from_s, until_s))
        num_heard = int(np.count_nonzero(stage.sounds["maker"][heard["event"]] != BIRD))
        parts = [self._with_cracks(heard, from_s, until_s), self._false_alarms(num_heard, from_s, until_s)]
        for event, source in enumerate(stage.sources, len(stage.sounds)):
            if source.from_s < until_s and source.until_s >= from_s:
                parts.append(
                    self._drone(event, source, from_s, until_s)
                    if source.period_s
                    else self._thunder(event, source)
                )
        parts += [self._raindrops(shower, from_s, until_s) for shower in stage.showers]
        return np.concatenate([*parts, self._strangers(from_s, until_s)])

    def _bangs(self, from_s: float, until_s: float) -> Table:
        first, last = np.searchsorted(self._stage.sounds["time_s"], [from_s, until_s])
        sounds = self._stage.sounds[first:last]
        pairs = KDTree(sounds["position_m"]).sparse_distance_matrix(
            self._tree, MAX_RANGE_M, output_type="ndarray"
        )
        sound = pairs["i"]
        half_range_m = (self._stage.laws.half_range_m[sounds["kind"]] * sounds["loudness"])[sound]
        source_m, time_s = sounds["position_m"][sound], sounds["time_s"][sound]
        return self._audible(first + sound, sounds["kind"][sound], source_m, time_s, pairs["j"], half_range_m)

    def _audible(
        self,
        event: Ints | int,
        kind: Ints | int,
        source_m: Floats,
        time_s: Floats,
        placement: Ints,
        half_range_m: Floats | float,
    ) -> Table:
        """Those of these rays, one for each entry of `placement`, that their arrays notice."""
        listener_m = self._placements["position_m"][placement]
        range_m = np.linalg.norm(source_m - listener_m, axis=1)
        faintness = range_m / (half_range_m * self._devices["sensitivity"][placement])
        for shower in self._stage.showers:
            faintness /= 1 - (1 - shower.range_factor) * shower.strength(listener_m, time_s)
        heard = self._rng.random(len(placement)) < expit((1 - faintness) / self._stage.laws.fade_width)
        heard &= self._placements["from_s"][placement] <= time_s
        heard &= time_s + range_m / 340 < self._placements["until_s"][placement]
        rays = np.zeros(np.count_nonzero(heard), _RAY)
        rays["source_m"] = source_m[heard]
        columns = {"event": event, "kind": kind, "time_s": time_s, "placement": placement}
        for name, values in (columns | {"faintness": faintness}).items():
            rays[name] = np.broadcast_to(values, heard.shape)[heard]
        return rays

    def _received(self, rays: Table) -> Table:
        """The detections that audible rays cause: directly, by an echo, or both."""
        fields = self._path_fields(rays)
        # Whether a path echoes is mostly its own trait, and partly luck.
        luck = ndtr(0.8 * fields[:, _ECHOES] + 0.6 * self._rng.normal(size=len(rays)))
        share = self._stage.laws.echo_share
        echo_chance = share / (1 - share * (1 - _ECHO_REPLACES_SHARE))
        direct, echo = luck > echo_chance * _ECHO_REPLACES_SHARE, luck < echo_chance
        return np.concatenate(
            [self._direct(rays[direct], fields[direct]), self._echoes(rays[echo], fields[echo])]
        )

    def _with_cracks(self, heard: Table, from_s: float, until_s: float) -> Table:
        """Adds the cracks of this span's bullets, and takes away the muzzle blasts that they mask."""
        stage = self._stage
        shot_s = stage.sounds["time_s"][stage.bullets["event"]]
        bullets = stage.bullets[(shot_s >= from_s) & (shot_s < until_s)]
        if not len(bullets):
            return heard
        muzzles = KDTree(stage.sounds["position_m"][bullets["event"]])
        pairs = muzzles.sparse_distance_matrix(self._tree, MAX_RANGE_M, output_type="ndarray")
        bullets, placement = bullets[pairs["i"]], pairs["j"]
        muzzle_m, time_s = (stage.sounds[name][bullets["event"]] for name in ("position_m", "time_s"))
        along_m, after_s = shock_origins(
            bullets,
            self._placements["position_m"][placement] - muzzle_m,
            stage.air.speed_mps(muzzle_m, time_s),
        )
        reached = ~np.isnan(along_m)
        rays = self._audible(
            bullets["event"][reached],
            GUNSHOT,
            (muzzle_m + along_m[:, None] * bullets["heading"])[reached],
            (time_s + after_s)[reached],
            placement[reached],
            bullets["crack_range_m"][reached],
        )
        cracks = self._direct(rays, self._path_fields(rays))
        cracks["path"] = CRACK
        masking = stage.bullets["masking"][np.searchsorted(stage.bullets["event"], cracks["event"])]
        masks = cracks[self._rng.random(len(cracks)) < masking]
        masked = np.isin(heard["event"] + 1j * heard["array"], masks["event"] + 1j * masks["array"])
        return np.concatenate([heard[~masked], cracks])

    def _drone(self, event: int, source: Source, from_s: float, until_s: float) -> Table:
        """An engine, which each array reports at its own moments, from where it was when the sound left."""
        from_s, until_s = max(from_s, source.from_s), min(until_s, source.until_s)
        centre_m = source.track[:, 1:].mean(axis=0)
        reach_m = np.linalg.norm(source.track[:, 1:] - centre_m, axis=1).max() + 2 * source.half_range_m
        near = np.array(self._tree.query_ball_point(centre_m, reach_m, return_sorted=True), np.int64)
        # An array's moments must be the same in every slice, so they come from the source's own stream.
        own = random_stream(self._stage.scenario, self._stage.seed, f"drone {event}")
        period_s = source.period_s * own.uniform(0.7, 1.3, (len(near), 1))
        gaps_s = period_s * own.uniform(
            0.5, 1.5, (len(near), int((source.until_s - source.from_s) / source.period_s * 2) + 3)
        )
        time_s = source.from_s + gaps_s.cumsum(axis=1) - gaps_s[:, :1] * own.random((len(near), 1))
        due = (time_s >= from_s) & (time_s < until_s)
        placement, time_s = near[np.nonzero(due)[0]], time_s[due]
        source_m = source.position_m(time_s)
        heard = self._received(
            self._audible(event, source.kind, source_m, time_s, placement, source.half_range_m)
        )
        heard["sigma_time_s"] = np.nan
        return heard

    def _thunder(self, event: int, source: Source) -> Table:
        """Each array hears the channel's nearest point first. Peals from its other points count as echoes."""
        channel_m, rng = source.track[:, 1:], self._rng
        _, nearest = KDTree(channel_m).query(self._placements["position_m"])
        parts = []
        for peal, chance in enumerate(_PEAL_CHANCES):
            placement = np.flatnonzero(rng.random(len(nearest)) < chance)
            point = rng.integers(len(channel_m), size=len(placement)) if peal else nearest[placement]
            time_s = np.full(len(placement), source.from_s)
            rays = self._audible(event, source.kind, channel_m[point], time_s, placement, source.half_range_m)
            parts.append(self._direct(rays, self._path_fields(rays)))
            parts[-1]["path"] = ECHO if peal else DIRECT
        heard = np.concatenate(parts)
        heard["onset_s"] += rng.exponential(source.jitter_s, len(heard))
        heard["sigma_time_s"] = np.hypot(heard["sigma_time_s"], source.jitter_s)
        return heard

    def _path_fields(self, rays: Table) -> Floats:
        """(n, 5) near-normal values that repeat whenever a sound takes the same path."""
        placement = rays["placement"]
        x_m, y_m, _ = rays["source_m"].astype(np.float32).T[:, :, None, None]
        angles = self._wavenumbers[0, placement] * x_m + self._wavenumbers[1, placement] * y_m
        fields: Floats = np.cos(angles + self._phases[placement]).sum(axis=2) * np.sqrt(2 / _WAVES_PER_FIELD)
        return fields

    def _direct(self, rays: Table, fields: Floats) -> Table:
        source_m, listener_m = rays["source_m"], self._placements["position_m"][rays["placement"]]
        travel_s, toward = self._stage.air.travel(source_m, listener_m, rays["time_s"])
        range_m = np.linalg.norm(source_m - listener_m, axis=1)
        bias_s = self._stage.laws.path_bias_s * np.sqrt(range_m / _REFERENCE_RANGE_M)
        detour_s = self._ridge_detour_m(source_m, listener_m, range_m) * travel_s / range_m
        arrival_s = rays["time_s"] + travel_s + detour_s + bias_s * fields[:, _DELAY]
        detections = self._measure(rays, arrival_s, toward, rays["faintness"], fields)
        detections["path"] = DIRECT
        detections["sigma_time_s"] = np.sqrt(detections["sigma_time_s"] ** 2 + bias_s**2 + detour_s**2)
        return detections

    def _ridge_detour_m(self, source_m: Floats, listener_m: Floats, range_m: Floats) -> Floats:
        """The extra length of a path that bends over the ground in its way."""
        detour_m = np.zeros(len(range_m))
        for along in (0.25, 0.5, 0.75):
            point_m = source_m + along * (listener_m - source_m)
            blocked_m = np.maximum(self._stage.land.ground_m(point_m[:, :2]) - point_m[:, 2], 0)
            bent_m = np.hypot(along * range_m, blocked_m) + np.hypot((1 - along) * range_m, blocked_m)
            detour_m = np.maximum(detour_m, bent_m - range_m)
        return detour_m

    def _echoes(self, rays: Table, fields: Floats) -> Table:
        placement, time_s, air = rays["placement"], rays["time_s"], self._stage.air
        choice = (ndtr(fields[:, _REFLECTOR]) * _NEAR_REFLECTORS).astype(np.int64)
        reflector_m = self._reflectors_m[placement, choice]
        outward_s, _ = air.travel(rays["source_m"], reflector_m, time_s)
        onward_s, toward = air.travel(reflector_m, self._placements["position_m"][placement], time_s)
        arrival_s = time_s + outward_s + onward_s
        detections = self._measure(rays, arrival_s, toward, rays["faintness"] + _ECHO_FAINTNESS, fields)
        detections["path"] = ECHO
        return detections

    def _measure(
        self, rays: Table, arrival_s: Floats, toward: Floats, faintness: Floats, fields: Floats
    ) -> Table:
        """What an array's detector makes of a wavefront."""
        laws, rng, count, kind = self._stage.laws, self._rng, len(rays), rays["kind"]
        jitter_s = laws.jitter_s[kind] * (0.7 + 0.5 * faintness)
        lag_s = laws.faint_lag_s * faintness**3
        wrong = rng.random(count) < laws.wrong_label_share
        detections = self._detector.observe(
            rng, rays["placement"], toward, faintness, fields[:, _AZIMUTH : _ELEVATION + 1]
        )
        detections["event"] = rays["event"]
        detections["kind"] = np.where(wrong, (kind + rng.integers(1, NUM_LABELS, count)) % NUM_LABELS, kind)
        detections["onset_s"] = arrival_s + rng.normal(0, jitter_s) + rng.exponential(lag_s)
        detections["sigma_time_s"] = np.sqrt(jitter_s**2 + 2 * lag_s**2)
        return detections

    def _false_alarms(self, num_heard: int, from_s: float, until_s: float) -> Table:
        """Twigs and birds near one array. They look like faint sounds, and no other array hears them."""
        rng, share = self._false_rng, self._stage.laws.false_share
        standing_s = np.minimum(self._placements["until_s"], until_s) - self._placements["from_s"].clip(
            from_s
        )
        weights = self._devices["false_weight"] * standing_s.clip(0)
        count = rng.poisson(
            num_heard * share / (1 - share) + self._stage.laws.stray_hz * standing_s.clip(0).sum()
        )
        placement = rng.choice(len(weights), count, p=weights / weights.sum())
        alarms = self._alarms(placement, (0.0, 0.25))
        begin_s = self._placements["from_s"][placement].clip(from_s)
        alarms["onset_s"] = begin_s + rng.random(count) * standing_s[placement]
        return alarms

    def _raindrops(self, shower: Shower, from_s: float, until_s: float) -> Table:
        """Drops on and round each array. Like any detection, each leaves it deaf for a moment."""
        rng = self._false_rng
        from_s, until_s = np.clip([from_s, until_s], shower.from_s, shower.until_s)
        counts = rng.poisson(shower.drops_hz * self._exposure * (until_s - from_s))
        placement = np.repeat(np.arange(len(counts)), counts)
        time_s, placements = rng.uniform(from_s, until_s, len(placement)), self._placements[placement]
        falls = rng.random(len(placement)) < shower.strength(placements["position_m"], time_s)
        falls &= (placements["from_s"] <= time_s) & (time_s < placements["until_s"])
        drops = self._alarms(placement[falls], shower.rise)
        drops["onset_s"] = time_s[falls]
        return drops

    def _strangers(self, from_s: float, until_s: float) -> Table:
        clocks = self._stage.fleet.clocks
        stranger = clocks["array"] >= self._stage.scenario.num_arrays
        clocks = clocks[stranger & (clocks["from_s"] >= from_s) & (clocks["from_s"] < until_s)]
        reports = self._alarms(clocks["array"] % len(self._placements), (0.0, 0.25))
        reports["array"], reports["onset_s"] = clocks["array"], clocks["from_s"]
        return reports

    def _alarms(self, placement: Ints, rise: tuple[float, float]) -> Table:
        """False detections, without their onsets. `rise` is the mean and spread of their upward slope."""
        rng, count = self._false_rng, len(placement)
        toward = np.column_stack([unit_circle(rng.uniform(0, 2 * np.pi, count)), rng.normal(*rise, count)])
        faintness = rng.uniform(0.5, 1.4, count)
        alarms = self._detector.observe(rng, placement, toward, faintness, np.zeros((count, 2)))
        alarms["path"] = FALSE
        alarms["kind"] = rng.integers(NUM_LABELS, size=count)
        return alarms
