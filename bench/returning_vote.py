"""How soon a replica counts again after a long absence, if its vote was taken meanwhile and if it was kept.

    python -m bench.returning_vote --rounds 5

Three whole nodes take writes all the while. The time runs from the replica's return until it is promoted, or
its old member takes a write. Until then, the loss of another replica would stop the site.
"""

import argparse
import asyncio
import contextlib
import itertools
import statistics
import tempfile
import time
from pathlib import Path

import aiohttp
import uvloop
from aetcd import rpc

from bench.promises.faults import Machine
from bench.promises.local import site_running
from bench.promises.site import Site
from soundfix.cluster.files.keys import any_identity
from soundfix.cluster.files.settings import SETTINGS_FILE, load_settings
from soundfix.cluster.quorum.membership import connect
from soundfix.cluster.tasks import running
from soundfix.store.log.etcd_quorum import Member

AWAY_S = 15.0
PATIENCES_S = {"taken": 3.0, "kept": 600.0}
ABSENCES = {"paused": ("pause", "resume"), "killed": ("kill", "start")}


async def keep_reporting(site: Site) -> None:
    async with aiohttp.ClientSession(site.urls["n1"], headers=site.bearer("device")) as session:
        for seq in itertools.count():
            report = {
                "array": f"a{seq % 100}",
                "boot": 1,
                "seq": seq,
                "time": time.time(),
                "kind": "other",
                "reliability": 0,
            }
            with contextlib.suppress(aiohttp.ClientError):
                (await session.post("/v1/reports", json=report)).close()
            await asyncio.sleep(0.01)


async def voter_ids(member: Member) -> set[int]:
    answer = await member.cluster.MemberList(rpc.MemberListRequest())
    return {each.ID for each in answer.members if not each.isLearner}


async def time_vote_s(member: Member, witness: Member) -> float:
    began_s, before = time.monotonic(), await voter_ids(witness)
    while await voter_ids(witness) <= before:
        with contextlib.suppress(rpc.AioRpcError):
            await member.catch_up(0.1)
            break
        await asyncio.sleep(0.02)
    return time.monotonic() - began_s


async def measure(site: Site, machine: Machine, label: str, num_rounds: int) -> None:
    settings = load_settings(site.folder / SETTINGS_FILE)
    async with connect(settings, any_identity(settings)) as members, running(keep_reporting(site)):
        for absence, (leave, come_back) in ABSENCES.items():
            times_s = []
            for _ in range(num_rounds):
                await time_vote_s(members["n3"], members["n1"])
                await asyncio.sleep(2)
                getattr(machine, leave)()
                await asyncio.sleep(AWAY_S)
                while label == "taken" and len(await voter_ids(members["n1"])) > 2:
                    await asyncio.sleep(1)
                getattr(machine, come_back)()
                times_s.append(await time_vote_s(members["n3"], members["n1"]))
            median_s = statistics.median(times_s)
            print(f"vote {label}, {absence}: median {median_s:.2f} s, worst {max(times_s):.2f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--vote", nargs="+", choices=PATIENCES_S, default=list(PATIENCES_S))
    args = parser.parse_args()
    for label in args.vote:
        with (
            tempfile.TemporaryDirectory() as folder,
            site_running(Path(folder, "site"), take_vote_after_s=PATIENCES_S[label]) as (site, machines),
        ):
            uvloop.run(measure(site, machines["n3"], label, args.rounds))


if __name__ == "__main__":
    main()
