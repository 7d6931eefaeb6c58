"""Records and judges a districted world, of which no process holds more than a part."""

import json
import multiprocessing
import time
import zlib
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, wait
from dataclasses import replace
from functools import partial
from itertools import pairwise

import numpy as np

from bench.park import jobs, record, tape, timeline, verdict
from bench.park.jobs import Worker
from soundfix.client import Unreachable
from soundfix.model.report import Names
from soundfix.simulator.districts import Districts
from soundfix.simulator.excerpts import layout, roster_of
from soundfix.simulator.scoring.borders import homes_of
from soundfix.simulator.scoring.maps import cold_start_end_s, load_maps, map_figures
from soundfix.simulator.scoring.regions import region_figures
from soundfix.simulator.scoring.targets import render
from soundfix.simulator.scoring.tiles import pooled, window_edges_s

EXPORT_S = 30.0  # of receipts in one request
EXPORT_ATTEMPTS = 3
_SPAWN = multiprocessing.get_context("spawn")


def workers(stage, folder, count):
    for name in ("heard", "sent", "not_due", "stored", "waits", "result"):
        (folder / name).mkdir(parents=True, exist_ok=True)
    return ProcessPoolExecutor(count, _SPAWN, jobs.start, (stage, folder))


def pack_reels(pool, witness, folder):
    """Hands on each reel once the witness has left it, since a long feed would fill the disk unpacked."""
    packing, ended = {}, False
    while not ended:
        ended = bool(wait([witness], 1.0).done)
        for reel in tape.reels(folder / "feed")[: None if ended else -1]:
            packing[reel] = packing.get(reel) or pool.submit(jobs.do, Worker.index, reel)
    return packing.values()


def indexes(folder):
    return (np.load(reel.with_suffix(".lines.npy")) for reel in jobs.packed_reels(folder))


def follow(site, stage, num_clients, folder, num_jobs):
    """Leaves in the folder all that `judge` needs, so that the site may then be stopped."""
    folder.mkdir(parents=True)
    until_s = stage.start_unix_s + stage.scenario.end_s + record.SETTLE_S
    num_groups = -(-num_clients // record.CLIENTS_PER_PROCESS)
    with (
        workers(stage, folder, num_jobs) as pool,
        ProcessPoolExecutor(max(num_groups + 2, len(site.urls)), _SPAWN) as clients,
    ):
        groups = [range(first, num_clients, num_groups) for first in range(num_groups)]
        witnessing = (tape.witness, site, folder / "feed", stage.start_unix_s)
        following = [clients.submit(record.run, until_s, *witnessing)]
        following += [
            clients.submit(record.run, until_s, record.watch_areas, site, each, folder) for each in groups
        ]
        following.append(clients.submit(record.run, until_s, timeline.keep, site, folder / record.TIMELINE))
        hearing = [pool.submit(jobs.do, Worker.hear, each) for each in range(Districts(stage).count)]
        packing = pack_reels(pool, following[0], folder)
        following[0].result()
        record.run(None, record.until_no_report_comes, site)
        edges_s = np.append(np.arange(stage.start_unix_s - 1, until_s, EXPORT_S), time.time()).tolist()
        exports = [clients.submit(export, site, *each, folder) for each in enumerate(pairwise(edges_s))]
        (folder / "result/regions.jsonl").write_bytes(b"".join(job.result() for job in packing))
        firsts, last_epoch = {}, 1
        for lines in indexes(folder):
            solved = lines[lines["solved_epoch"] > 0]
            for line in solved[np.unique(solved["frame"], return_index=True)[1]]:
                firsts.setdefault(line["frame"], int(line["solved_epoch"]))
            last_epoch = int(lines["epoch"].max(initial=last_epoch))
        record.run(None, record.fetch_epochs, site, stage, folder, firsts.values(), last_epoch)
        for job in following + exports + hearing:
            job.result()


def export(site, number, span_s, folder):
    """An export that no attempt completes must not cost the score. Its reports count as not stored."""
    for attempt in range(EXPORT_ATTEMPTS):
        try:
            keys = record.run(None, record.stored_keys, site, number + attempt, span_s)
            return np.save(folder / f"stored/{number}.npy", np.sort(keys))
        except Unreachable as error:
            print(f"Attempt {attempt + 1} at export {number} failed: {error}", flush=True)
    return None


def judge(stage, folder, num_jobs):
    world = layout(stage, roster_of(stage))
    with workers(stage, folder, num_jobs) as pool:
        compared = pool.map(partial(jobs.do, Worker.compare_keys), range(jobs.NUM_KEY_RANGES))
        frames, regions = Names(), Names()
        maps = load_maps(folder / "result/calibration.jsonl", world, frames, regions)
        # A tile needs only each map's alignment.
        fits = [(frames.names[each.frame], _without_arrays(each)) for each in maps]
        since_s, homes = cold_start_end_s(world, maps), homes_of(world, maps, regions)
        scoring = partial(jobs.do, Worker.score, maps=fits, since_s=since_s, homes=homes)
        tallies = pool.map(scoring, range(Districts(stage).count))
        sent, lost, twice, early, unsent = np.sum(list(compared), axis=0).tolist()
        print(f"Reports: {sent:,} sent, {lost} not stored, {twice} twice, {unsent} that nobody sent")
        print(f"  and {early} were stored that were not yet due", flush=True)
        figures = map_figures(world, maps) | region_figures(
            folder / "result/regions.jsonl", world, maps, regions
        )
        breaches, flow = feed_figures(folder, window_edges_s(world))
        figures |= pooled(list(tallies), breaches) | flow
    figures |= {"reports.sent": sent, "reports.lost": lost, "reports.twice": twice, "reports.unsent": unsent}
    figures = {name: float(value) for name, value in figures.items() if not np.isnan(value)}
    (folder / "figures.json").write_text(json.dumps(figures))
    print(render(figures, stage.scenario.name), end="\n\n")
    print_windows(figures, window_edges_s(world))
    verdict.print_areas(folder, world, indexes(folder), lambda frame: zlib.crc32(frame.encode()))
    return figures


def _without_arrays(each):
    return replace(
        each, **{name: getattr(each, name)[:0] for name in ("arrays", "true_m", "offset_m", "shape_offset_m")}
    )


def feed_figures(folder, edges_s):
    """Breaches of the rules between one line and the next, and each window's lines and longest silence."""
    breaches, last = Counter(), np.zeros(0, jobs.INDEX)
    counts, gaps_s = np.zeros((2, len(edges_s) + 1))
    for lines in indexes(folder):
        counts += np.bincount(edges_s.searchsorted(lines["seen_s"], side="right"), minlength=len(counts))
        joined = np.concatenate([last, lines])
        last, steps = joined[-1:], np.diff(joined["cursor"])
        breaches["epoch_fell"] += np.count_nonzero(np.diff(joined["epoch"]) < 0)
        breaches["published_fell"] += np.count_nonzero(np.diff(joined["published_s"]) < 0)
        breaches["cursor_reused"] += np.count_nonzero(steps < 1)
        breaches["cursor_skipped"] += np.count_nonzero(steps > 1)
        np.maximum.at(
            gaps_s, edges_s.searchsorted(joined["seen_s"][1:], side="right"), np.diff(joined["seen_s"])
        )
    flow = {f"window.{number}.lines": count for number, count in enumerate(counts[1:-1])}
    return breaches, flow | {f"window.{number}.gap_s": gap_s for number, gap_s in enumerate(gaps_s[1:-1])}


def print_windows(figures, edges_s):
    print(verdict.WAITS_HEADING)
    for number, (since_s, until_s) in enumerate(pairwise(edges_s)):
        names = ("reports", "lines", "located", "within_2s", "p50_s", "p99_s", "gap_s")
        row = np.array([figures.get(f"window.{number}.{name}", np.nan) for name in names])
        print(
            verdict.waits_row(since_s - edges_s[0], row[:2] / (until_s - since_s), *row[2:4], *1000 * row[4:])
        )
