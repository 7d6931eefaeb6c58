"""What an operator sees of a site as it runs: its map's growth, its regions, and who holds the seats."""

import asyncio
import contextlib
import json
import time
from collections import Counter

EVERY_S = 4.0
PRINTED_EVERY_S = 20.0
# A cold start ends in an epoch in which the largest frame passes one of these shares of the arrays.
MILESTONES = (0.5, 0.9, 0.91, 0.93, 0.96)


async def keep(site, path, every_s=EVERY_S):
    """Append a line to the file now and then, until cancelled."""
    with path.open("a", buffering=1) as file:
        async with site.client(1) as client:
            while True:
                with contextlib.suppress(OSError):
                    print(json.dumps(await _look(client)), file=file)
                await asyncio.sleep(every_s)


async def _look(client):
    asked_s = time.time()
    status = await client.call("GET", "/v1/status")
    took_s, regions, sizes = time.time() - asked_s, await client.regions(), Counter()
    for region in regions:
        sizes[region.frame] += region.arrays * bool(region.frame)
    return {
        "time": asked_s,
        "took_s": took_s,
        "epoch": status["epoch"],
        "arrays": status["arrays"],
        "frames": sorted((+sizes).values(), reverse=True),
        "regions": Counter(region.state for region in regions),
        "seats": {node["name"]: node["roles"] for node in status["nodes"] if node["alive"]},
        "lagging": [node["name"] for node in status["nodes"] if node.get("lagging")],
        "round_trips_s": {node["name"]: node.get("round_trip_s") for node in status["nodes"]},
        "faults": {node["name"]: node["faults"] for node in status["nodes"] if node["faults"]},
    }


def read(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def milestones(path, num_arrays):
    """Return the epochs round each milestone. Regions' states may lag their epoch, or lead the status."""
    looks, epochs = read(path), set()
    for share in MILESTONES:
        passed = [n for n, look in enumerate(looks) if max(look["frames"], default=0) >= share * num_arrays]
        if passed:
            epochs |= {look["epoch"] for look in looks[passed[0] : passed[0] + 2]}
    return epochs - {0}


def summarise(path, start_s):
    print("from_s  epoch  calibrated  frames  largest  degraded  status_ms  seats by node")
    printed_s = 0.0
    for look in read(path):
        if look["time"] >= printed_s + PRINTED_EVERY_S:
            printed_s, frames = look["time"], look["frames"]
            print(
                f"{printed_s - start_s:6.0f} {look['epoch']:6} {look['arrays'].get('calibrated', 0):11}"
                f" {len(frames):7} {max(frames, default=0):8} {look['regions'].get('degraded', 0):9}"
                f" {1000 * look['took_s']:10.0f} ",
                *map(len, look["seats"].values()),
                *(f"{name} lags" for name in look.get("lagging", ())),
                look["faults"] or "",
            )
