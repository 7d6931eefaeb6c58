"""Each effect holds the physics that the docs state, measured from the world's files where it can be."""

import hashlib
from dataclasses import replace

import numpy as np
import pytest
from click.testing import CliRunner
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.cli.main import main
from soundfix.model.errors import InputError
from soundfix.simulator.laws import CRACK, FALSE
from soundfix.simulator.oracle import oracle_fixes
from soundfix.simulator.rifles import BULLET, shock_origins
from soundfix.simulator.scenario import EFFECTS, SCENARIOS
from soundfix.simulator.stage import draw_stage
from soundfix.simulator.truth import load_world, make_world, true_calibration
from soundfix.simulator.world import NO_PLACEMENT

SMALL = {"num_arrays": 40, "duration_s": 200.0}


def stage_of(name, seed, **changes):
    return draw_stage(replace(SCENARIOS[name], **changes), seed)


def off_deg(world, rows, source_m):
    """The horizontal angle between each report's direction and a point."""
    placements = world.placements[world.origins["placement"][rows]]
    turn = Rotation.from_quat(placements["orientation"], scalar_first=True)
    seen, true = turn.apply(world.reports["doa"][rows].astype(float)), source_m - placements["position_m"]
    off = np.angle((seen[:, 0] + 1j * seen[:, 1]) / (true[:, 0] + 1j * true[:, 1]), deg=True)
    return np.abs(off[world.reports["reliability"][rows] > 0])


def test_a_world_without_effects_is_the_one_that_release_0_3_0_made():
    world = make_world("churn", 3, num_arrays=30, duration_s=100)
    counters = np.array(world.reports[["array", "boot", "seq", "kind"]].tolist(), "<i8")
    assert hashlib.sha256(counters.tobytes()).hexdigest()[:16] == "963605416c1b4c62"


def test_rain_brings_five_drops_a_second_that_deafen_and_then_halves_the_range():
    world = make_world("rain", 2, num_arrays=60)
    burst, steady = world.header.spells
    onset_s, false = world.origins["time_s"], world.origins["path"] == FALSE
    wet = (onset_s > burst.since + 8) & (onset_s < burst.until - 8)
    rates_hz = np.bincount(world.reports["array"][false & wet]) / (burst.until - burst.since - 16)
    assert 3.5 < np.percentile(rates_hz, 70) < 7
    busiest = world.reports["array"] == rates_hz.argmax()
    assert np.diff(np.sort(onset_s[busiest])).min() >= world.header.laws["dead_time_s"] - 1e-4
    time_s, heard = world.events["time_s"], world.num_direct()
    dry, rained_on = heard[time_s < burst.since], heard[world.made_in("rain") & (time_s > steady.since)]
    assert 0.15 < rained_on.mean() / dry.mean() < 0.45
    assert len(rained_on) / (steady.until - steady.since) < 0.35 * len(dry) / (
        burst.since - world.header.start
    )


def test_the_crack_is_the_earliest_sound_from_anywhere_on_a_slowing_bullets_path():
    bullets = np.zeros(300, BULLET)
    bullets[:] = (0, (1, 0, 0), 850, 900, 800, 400, 0)
    listener_m = np.random.default_rng(1).uniform([-300, -500, -5], [1300, 500, 5], (300, 3))
    along_m, after_s = shock_origins(bullets, listener_m, np.full(300, 340.0))
    path_m = np.linspace(0, 800, 8001)
    flown_s = np.append(0, np.cumsum(0.1 / (850 * np.exp(-(path_m[1:] - 0.05) / 900))))
    range_m = np.linalg.norm(listener_m[:, None] - path_m[:, None] * [1, 0, 0], axis=2)
    earliest = (flown_s + range_m / 340).argmin(axis=1)
    inner = (earliest > 0) & (earliest < 8000)
    assert 50 < inner.sum() < 250
    assert np.array_equal(inner, ~np.isnan(along_m))
    assert along_m[inner] == pytest.approx(path_m[earliest[inner]], abs=0.1)
    assert after_s[inner] == pytest.approx(flown_s[earliest[inner]], abs=1e-3)


def test_cracks_come_before_the_blast_from_another_direction_and_may_mask_it():
    world = make_world("rifles", 1, **SMALL)
    rows = np.flatnonzero(world.origins["path"] == CRACK)
    origins = world.origins[rows]
    shots = world.events[origins["event"]]
    assert set(shots["sort"]) == {"rifle"}
    range_m = np.linalg.norm(
        shots["position_m"] - world.placements["position_m"][origins["placement"]], axis=1
    )
    lead_s = shots["time_s"] + range_m / shots["speed_mps"] - origins["time_s"]
    assert lead_s.min() > -0.06 and np.median(lead_s) > 0.05
    assert np.median(off_deg(world, rows, shots["position_m"])) > 12
    pairs = world.origins["event"] + 1j * world.origins["placement"]
    assert 0.05 < np.isin(pairs[rows], pairs[world.direct]).mean() < 0.8


def test_each_array_reports_a_saw_at_its_own_moments():
    world = make_world("saws", 1, num_arrays=200, duration_s=300)  # long enough for several slices
    saw = np.argmax(world.events["until_s"] - world.events["time_s"])
    assert world.events["until_s"][saw] - world.events["time_s"][saw] > 140
    rows = np.flatnonzero(world.direct & (world.origins["event"] == saw))
    array, onset_s = world.reports["array"][rows], world.origins["time_s"][rows]
    gaps_s = np.diff(np.sort(onset_s[array == np.bincount(array).argmax()]))
    assert 1.4 < np.median(gaps_s) < 7 and gaps_s.min() > 0.5
    range_m = (
        world.placements["position_m"][world.origins["placement"][rows]] - world.events["position_m"][saw]
    )
    emitted_s = np.sort(onset_s - np.linalg.norm(range_m, axis=1) / world.events["speed_mps"][saw])
    assert np.diff(emitted_s).std() == pytest.approx(np.diff(emitted_s).mean(), rel=0.25)  # as if at random
    assert world.num_direct()[saw] == len(set(array))
    assert np.isnan(world.origins["sigma_time_s"][rows]).all()


def test_a_helicopter_is_heard_from_where_it_was_and_thunder_by_nearly_all():
    world = make_world("sky", 1, num_arrays=60, duration_s=300)
    kind = np.array(world.roster.kinds.names)[world.events["kind"]]
    event = np.argmax((kind == "helicopter") * world.num_direct())
    rows, track = np.flatnonzero(world.direct & (world.origins["event"] == event)), world.tracks[event]
    onset_s = emitted_s = world.origins["time_s"][rows]
    listener_m = world.placements["position_m"][world.origins["placement"][rows]]

    def place_m(time_s):
        return np.column_stack([np.interp(time_s, track[:, 0], axis) for axis in track.T[1:]])

    for _ in range(5):
        emitted_s = onset_s - np.linalg.norm(place_m(emitted_s) - listener_m, axis=1) / 340
    then, now = (np.median(off_deg(world, rows, place_m(time_s))) for time_s in (emitted_s, onset_s))
    assert then < 4 and now > 1.5 * then
    thunder = kind == "thunder"
    assert np.median(world.num_direct()[thunder]) > 45
    assert world.events["position_m"][thunder, 2].min() > 1400
    assert world.events["optional"][thunder].all() and not world.events["optional"][kind == "motorbike"].any()


def test_a_song_is_heard_by_one_or_two_arrays():
    world = make_world("dawn", 1, **SMALL)
    songs = world.events["optional"]
    heard = world.num_direct()[songs]
    assert songs.sum() > 500 and np.isin(heard[heard > 0], (1, 2)).mean() > 0.7
    assert world.during(world.events["time_s"][songs], "birdsong").all()
    assert np.array_equal(world.events["own"], ~songs & world.during(world.events["time_s"], "birdsong"))


@pytest.mark.parametrize("seed", range(1, 5))
def test_islands_stand_apart(seed):
    stage = stage_of("islands", seed)
    tree = KDTree(stage.land.cells_m[::5])
    assert connected_components(tree.sparse_distance_matrix(tree, 400))[0] >= 2
    assert stage.laws.false_share >= 0.3


@pytest.mark.parametrize(
    ("name", "shares", "sizes_s"), [("steps", (0.25, 0.5), (0.6, 1.51)), ("leap", (1, 1), (3599, 7e8))]
)
def test_clocks_step_together_with_no_reboot(name, shares, sizes_s):
    world = make_world(name, 1, **SMALL)
    error_s = world.reports["array_time_s"] - world.origins["time_s"]
    own = [world.reports["array"] == array for array in range(40)]
    steps_s = np.array([error_s[rows][-1] - error_s[rows][0] for rows in own])
    stepped = np.flatnonzero(np.abs(steps_s) > 0.1)
    assert set(stepped) == set(world.changes["array"]) and shares[0] <= len(stepped) / 40 <= shares[1]
    assert sizes_s[0] <= abs(steps_s[stepped[0]]) <= sizes_s[1] and np.ptp(steps_s[stepped]) < 0.02
    assert all(np.ptp(world.reports["boot"][rows]) == 0 for rows in own)


def test_mountains_and_slopes_have_their_relief():
    land = stage_of("mountains", 1).land
    assert 550 < np.ptp(land.ground_m(land.cells_m)) < 1100
    position_m = stage_of("slope", 1).fleet.placements["position_m"]
    plane = np.linalg.lstsq(np.column_stack([position_m[:, :2], np.ones(150)]), position_m[:, 2])[0]
    assert 15 < np.degrees(np.arctan(np.hypot(*plane[:2]))) < 25
    orientation = stage_of("slope", 1, num_arrays=2000).fleet.placements["orientation"]
    top = Rotation.from_quat(orientation, scalar_first=True).apply([0, 0, 1]).mean(axis=0)
    assert -0.16 < top[:2] @ plane[:2] / np.hypot(*plane[:2]) < -0.02


def test_flat_arrays_fold_elevation_or_send_none():
    seen = set()
    for seed in range(1, 7):
        world = make_world("flat", seed, num_arrays=20, duration_s=200)
        for array in range(20):
            z = world.reports["doa"][
                (world.reports["array"] == array) & (world.reports["reliability"] > 0), 2
            ]
            seen.add("signed" if z.min() < 0 else "folded" if z.max() > 0 else "level")
    assert seen == {"signed", "folded", "level"}


def test_an_effect_changes_nothing_else():
    plain, boxed, mirrored = (
        make_world("grove", 1, duration_s=30, effects=each) for each in ([], ["boxed"], ["mirrored"])
    )
    warmer_c = boxed.reports["temperature_c"] - plain.reports["temperature_c"]
    assert 1.9 < np.nanmin(warmer_c) <= np.nanmax(warmer_c) < 5.1
    assert np.array_equal(mirrored.reports["doa"] * [1, -1, 1], plain.reports["doa"], equal_nan=True)
    assert np.array_equal(oracle_fixes(mirrored).offset_m, oracle_fixes(plain).offset_m, equal_nan=True)


def test_strangers_send_one_report_and_namesakes_stand_in_two_places():
    world = make_world("strangers", 1, effects=["namesakes"], **SMALL)
    strangers = world.reports["array"][world.origins["placement"] == NO_PLACEMENT]
    assert 185 < len(strangers) == len(set(strangers)) <= 200  # the radio loses a few
    (name,) = world.namesakes
    assert len(set(world.origins["placement"][world.direct & (world.reports["array"] == name)])) == 2
    assert len(true_calibration(world).placements) == 40


def test_a_mix_differs_by_seed_and_all_effects_go_together():
    mixes = {stage_of("mixed", seed, **SMALL).scenario.effects for seed in range(8)}
    assert len(mixes) == 8 and all(3 <= len(mix) <= 5 and "mirrored" not in mix for mix in mixes)
    world = make_world("churn", 1, effects=EFFECTS, heartbeat_s=30, **SMALL)
    assert set(world.events["sort"]) == {"bang", "rifle", "lasting", "moving", "aloft"}
    with pytest.raises(InputError, match="no effect is called 'hail'"):
        make_world("grove", effects=["hail"])


def test_the_command_adds_effects_and_noise(tmp_path):
    for name, options in (("plain", []), ("loud", ["--noise=2", "--with=saws", "--with=flat"])):
        command = ["simulate", "park", "--arrays=30", "--duration=20", f"--out={tmp_path / name}", *options]
        assert CliRunner().invoke(main, command).exit_code == 0
    plain, loud = (load_world(tmp_path / name).header for name in ("plain", "loud"))
    assert loud.effects == ("flat", "saws")
    assert loud.laws["direction_median_rad"] == pytest.approx(
        2 * plain.laws["direction_median_rad"], rel=1e-3
    )
    assert loud.laws["false_share"] > plain.laws["false_share"]
