"""A world that is made and scored in parts is the same as the whole."""

import asyncio
import json
from dataclasses import replace

import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from bench.park import tape, tiled
from bench.park.jobs import Worker
from bench.park.record import Site
from soundfix.model.errors import InputError
from soundfix.simulator.districts import Districts
from soundfix.simulator.excerpts import districted_calibration
from soundfix.simulator.folder import report_lines, write_world
from soundfix.simulator.player import shard_deliveries
from soundfix.simulator.scenario import SCENARIOS
from soundfix.simulator.stage import draw_stage
from soundfix.simulator.truth import load_world, true_calibration
from tests.support.simulator.perfect import perfect_result

SMALL = replace(SCENARIOS["reserve"], num_arrays=1200, duration_s=20.0, district_arrays=240, uneven=True)


@pytest.fixture(scope="module")
def stage():
    return draw_stage(SMALL, 5)


@pytest.fixture(scope="module")
def folder(stage, tmp_path_factory):
    write_world(stage, folder := tmp_path_factory.mktemp("reserve"))
    return folder


@pytest.fixture(scope="module")
def world(folder):
    return load_world(folder)


@pytest.mark.parametrize("count", [1, 2, 7])
def test_any_number_of_shards_make_the_whole_world(stage, folder, count):
    lines, gateways = [], []
    for index in range(count):
        slices = shard_deliveries(stage, (index, count))
        own = b"".join(report_lines(stage, each, received=True) for each in slices).splitlines()
        reports = list(map(json.loads, own))
        assert np.all(np.diff([each["received"] for each in reports]) >= 0)
        gateways += {each["gateway"] for each in reports}
        lines += own
    assert len(lines) > 10_000
    assert sorted(lines) == sorted((folder / "reports.jsonl").read_bytes().splitlines())
    assert len(gateways) == len(set(gateways))


def test_a_sound_is_heard_across_a_border_as_within_a_district(stage, world):
    districts = Districts(stage)
    home = dict(zip(stage.fleet.names, districts.of_array, strict=True))
    district = np.array([home[name] for name in world.roster.arrays.names])[world.placements["array"]]
    range_m = np.linalg.norm(world.events["position_m"][:, None] - world.placements["position_m"], axis=2)
    heard = np.zeros(range_m.shape, bool)
    heard[world.origins["event"][world.direct], world.origins["placement"][world.direct]] = True
    across = district[range_m.argmin(axis=1), None] != district
    band = (range_m > 300) & (range_m < 500)
    assert (band & across).sum() > 200
    assert heard[band & across].mean() == pytest.approx(heard[band & ~across].mean(), abs=0.08)


def test_the_true_calibration_needs_no_whole_world(stage, world):
    quick, roster = districted_calibration(Districts(stage))
    measured = true_calibration(world)
    array = np.array([roster.arrays.index[name] for name in world.roster.arrays.names])
    placements = quick.placements[array[measured.placements["array"]]]
    assert placements["position_m"] == pytest.approx(measured.placements["position_m"], abs=1e-3)
    assert placements["clutter_hz"].mean() == pytest.approx(measured.placements["clutter_hz"].mean(), rel=0.3)
    assert quick.noise.half_range_m[1:4] == pytest.approx(measured.noise.half_range_m[1:4], rel=0.1)
    clocks, time_s = (
        quick.clocks[quick.arrays["clock"][array[world.reports["array"]]]],
        world.reports["array_time_s"],
    )
    site_s = time_s - clocks["offset_s"] - clocks["drift"] * (time_s - clocks["reference_array_time_s"])
    assert np.abs(site_s - world.origins["time_s"]).max() < 1e-4
    assert np.array_equal(clocks["boot"], world.reports["boot"])


def spoiled(world):
    """A result with misses, ghosts, twins, late and lost sounds, and lines that cite distant arrays."""
    result, rng = perfect_result(world), np.random.default_rng(1)
    result.locations = lines = [line for line in result.locations if rng.random() > 0.1]
    for line in list(lines):
        luck, other = rng.random(), lines[rng.integers(len(lines))]
        line["x"] += rng.normal(0, 3)
        line["published"] += rng.exponential(0.5)
        if luck < 0.05:
            lines.append(line | {"event": f"twin of {line['event']}"})
        elif luck < 0.1:
            line["reports"] = line["reports"] + other["reports"] + [["nobody", 1, 1]]
        elif luck < 0.13:
            lines.append(
                {name: line[name] for name in ("event", "epoch")} | {"status": "retracted", "revision": 9}
            )
            lines[-1] |= {"published": line["published"] + 5, "reports": []}
    for line in lines:
        line["published"] = round(line["published"], 6)
    return result.in_order()


def test_tiles_give_the_figures_of_the_whole(stage, world, tmp_path):
    result = spoiled(world)
    for name in ("heard", "sent", "not_due", "stored", "result", "feed"):
        (tmp_path / name).mkdir()
    whole = result.score(world, tmp_path / "result")
    for number, lines in enumerate(np.array_split(result.locations, 3)):
        events = (f": seen {e['published']}\nid: {e['cursor']}\ndata: {json.dumps(e)}\n\n" for e in lines)
        (tmp_path / f"feed/{number}.reel").write_text("".join(events))
    worker = Worker(stage, tmp_path)
    for reel in tape.reels(tmp_path / "feed"):
        worker.index(reel)
    for district in range(worker.districts.count):
        worker.hear(district)
        keys = np.load(tmp_path / f"sent/{district}.npy")
        np.save(tmp_path / f"stored/{district}.npy", np.append(keys[2:], keys[-1]))
    np.save(tmp_path / "stored/invented.npy", np.array([1, 2, 3], np.uint64))

    figures = tiled.judge(stage, tmp_path, 1)
    assert (figures["reports.lost"], figures["reports.twice"]) == (10, 5)
    assert figures["reports.unsent"] == 3
    for name in (
        "misses.all",
        "ghosts.ever",
        "twins.ever",
        "order.report_held_twice",
        "order.unknown_report",
    ):
        assert whole[name] > 0.01
    left_out = {name for name in whole if name.endswith("over_oracle")} | {"wait.longest_gap_s"}
    for name in whole.keys() - left_out:
        assert figures[name] == pytest.approx(whole[name], rel=0.01 if "oracle" in name else 1e-6), name


def test_an_effect_is_refused():
    with pytest.raises(InputError, match="takes no effects"):
        replace(SMALL, effects=frozenset(["rain"]))


def test_the_witness_resumes_after_half_an_event_and_a_silence(tmp_path, monkeypatch):
    monkeypatch.setattr(tape, "REEL_BYTES", 100)

    async def feed(request):
        after, response = int(request.query["after"]), web.StreamResponse()
        await response.prepare(request)
        if after == 20:
            ended.set()
        else:
            events = b"".join(b"id: %d\ndata: %d\n\n" % (n, n) for n in range(after + 1, after + 12))
            await response.write(events[:50])
            await response.write(events[50:-4])
        await ended.wait()
        return response

    async def follow():
        app = web.Application()
        app.router.add_get("/v1/feed", feed)
        async with TestServer(app) as server:
            site = Site([str(server.make_url(""))], "token")
            witness = asyncio.create_task(tape.witness(site, tmp_path / "feed"))
            await asyncio.wait_for(ended.wait(), 30)
            witness.cancel()
            await asyncio.wait([witness])

    ended = asyncio.Event()
    asyncio.run(follow())
    reels = tape.reels(tmp_path / "feed")
    assert len(reels) > 1
    assert [int(data) for reel in reels for data, *_ in tape.read(reel)] == list(range(1, 21))
