"""Scores a record: the usual table, the waits minute by minute, the area clients, and the stored reports."""

import json
import zlib

import msgspec
import numpy as np

from bench.park.record import JOINING_S, SETTLE_S, keys_of
from soundfix.model.location import Location
from soundfix.simulator.scoring.score import score_result
from soundfix.simulator.scoring.targets import render
from soundfix.simulator.scoring.tiles import WINDOW_S
from soundfix.simulator.scoring.waits import PROMISE_S, first_seen_s, third_report_s
from soundfix.simulator.world import load_world

WAITS_HEADING = "from_s  reports/s  lines/s  located  within_2s  p50_ms  p99_ms  longest_gap_ms"
CLIENTS_COMPARED = 200


def judge(folder):
    world = load_world(folder / "world")
    print_stored(world, np.load(folder / "stored.npy"))
    score = score_result(world, folder / "result")
    (folder / "figures.json").write_text(json.dumps(score.figures))
    print(render(score.figures, world.header.scenario), end="\n\n")
    print_waits(world, score.feed)
    with (folder / "result/locations.jsonl").open("rb") as file:
        first_cursor = int(msgspec.json.decode(file.readline(), type=Location).cursor)
    lines = score.feed.lines
    lines["cursor"] = first_cursor + np.arange(len(lines))
    print_areas(folder, world, [lines], score.feed.frames.add)


def print_stored(world, stored):
    reports, names = (
        world.reports,
        np.array([zlib.crc32(name.encode()) for name in world.roster.arrays.names]),
    )
    sent = keys_of(names[reports["array"]], reports["boot"], reports["seq"], reports["array_time_s"])
    stored = np.sort(stored)
    absent = stored[stored.searchsorted(sent).clip(0, len(stored) - 1)] != sent
    # The slowest few are still on the radio when the site is asked what it has stored.
    due = reports["received_s"] < world.header.end + SETTLE_S - PROMISE_S
    lost, twice = np.count_nonzero(absent & due), np.count_nonzero(np.diff(stored) == 0)
    print(f"Reports: {due.sum():,} sent, {lost} not stored, {twice} twice; {(~due).sum()} were due too late")


def print_waits(world, feed):
    third_s, seen_s = third_report_s(world), feed.lines["seen_s"]
    wait_s = first_seen_s(world, feed, feed.located) - third_s
    print(WAITS_HEADING)
    for since_s in np.arange(world.header.start, world.header.end, WINDOW_S):
        span_s = [since_s, min(since_s + WINDOW_S, world.header.end)]
        waits_s = wait_s[(span_s[0] <= third_s) & (third_s < span_s[1])]
        first, stop = seen_s.searchsorted(span_s)
        rates_hz = np.diff([world.reports["received_s"].searchsorted(span_s), (first, stop)])[:, 0]
        rates_hz = rates_hz / np.diff(span_s)
        p50_ms, p99_ms = 1000 * np.quantile(waits_s, [0.5, 0.99], method="higher")
        gap_ms = 1000 * np.diff(seen_s[max(first - 1, 0) : stop]).max(initial=0)
        shares = np.isfinite(waits_s).mean(), (waits_s <= PROMISE_S).mean()
        print(waits_row(since_s - world.header.start, rates_hz, *shares, p50_ms, p99_ms, gap_ms))


def waits_row(from_s, rates_hz, located, within_2s, p50_ms, p99_ms, gap_ms):
    return (
        f"{from_s:6.0f} {rates_hz[0]:10.0f} {rates_hz[1]:8.0f} {located:8.2%} {within_2s:10.2%}"
        f" {p50_ms:7.0f} {p99_ms:7.0f} {gap_ms:15.0f}"
    )


def print_areas(folder, world, tables, frame_number):
    """Each client must have had, once and in order, every line that the witness saw inside its area."""
    boxes = {
        int(n): box for path in folder.glob("areas-*.json") for n, box in json.loads(path.read_text()).items()
    }
    if not boxes:
        return
    number, cursor, seen_s, published_s = np.concatenate(
        [np.load(path) for path in folder.glob("areas-*.npy")]
    ).T
    order = np.argsort(number, kind="stable")
    disordered = np.count_nonzero((np.diff(number[order]) == 0) & (np.diff(cursor[order]) <= 0))
    due_cursors = {client: [] for client in sorted(boxes)[:CLIENTS_COMPARED]}
    for lines in tables:
        xy_m, times_s = lines["position_m"][:, :2].T.copy(), lines["published_s"].copy()
        for client, parts in due_cursors.items():
            frame, joined_s, (west, south, east, north) = boxes[client]
            inside = np.flatnonzero(
                (west < xy_m[0]) & (xy_m[0] < east) & (south < xy_m[1]) & (xy_m[1] < north)
            )
            inside = inside[(times_s[inside] > joined_s + JOINING_S) & (times_s[inside] < world.header.end)]
            parts.append(lines["cursor"][inside[lines["frame"][inside] == frame_number(frame)]])
    due = sum(len(part) for parts in due_cursors.values() for part in parts)
    missed = sum(
        len(np.setdiff1d(np.concatenate(parts), cursor[number == client]))
        for client, parts in due_cursors.items()
    )
    p50_ms, p99_ms, worst_ms = 1000 * np.quantile(seen_s - published_s, [0.5, 0.99, 1])
    print(f"\n{len(boxes)} area clients had {len(cursor):,} lines, {disordered} repeated or out of order")
    print(f"Of {due:,} lines due to the first {min(len(boxes), CLIENTS_COMPARED)}, {missed} were missed")
    print(f"Published to an area client: p50 {p50_ms:.0f} ms, p99 {p99_ms:.0f} ms, worst {worst_ms:.0f} ms")
