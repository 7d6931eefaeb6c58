"""Upgrades three nodes of an earlier release one at a time, under load, and checks that nothing is lost.

python -m bench.upgrade ../release/.venv/bin/soundfix out/upgrade fernmoor

Throughout, reports come in, and marks, ties, tokens and revocations are made through each node in turn.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import re
import subprocess
import sys
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import aiohttp
import msgspec

from bench.promises.faults import Machine
from bench.promises.followers import FAILURES, is_ready
from bench.promises.recorder import Load
from bench.promises.site import Site
from bench.scenarios import SOUNDFIX
from soundfix.client import Client
from soundfix.model.location import Location
from soundfix.model.report import Report
from soundfix.store.archive import Archive

NAMES = ("n1", "n2", "n3")
_PORT_KEYS = ("port", "peer_port", "etcd_port", "etcd_peer_port")
_BACKLOG_S = 480.0
_SOUND_S = 900.0  # more than a run takes
_EVERY_S = 0.2
_PATIENCE_S = 600.0  # a first start compiles


class Marked(NamedTuple):
    incident: str
    note: str
    acknowledged: bool
    replaces: bool
    """Whether it may have gone through a node of 0.3.0, which keeps one such mark for an incident."""


class Upgrade:
    def __init__(self, old: Path, folder: Path, session: aiohttp.ClientSession) -> None:
        self.site, self.session, self.world = Site.load(folder / "site"), session, folder / "world"
        version = subprocess.check_output([old, "--version"], text=True)
        self.old_keeps_one = tuple(map(int, re.findall(r"\d+", version)[-3:])) < (0, 4, 0)
        self.machines = {name: self._machine([old], name) for name in NAMES}
        self.upgraded: set[str] = set()
        self.reports: set[tuple[str, int, int]] = set()
        self.lines: list[Location] = []
        self.marks: list[Marked] = []
        self.ties: dict[int, float] = {}
        """By version: the first tie's accuracy."""
        self.in_force: set[str] = set()
        self.revoked: set[str] = set()
        self.breaches: list[str] = []

    def _machine(self, program: list, name: str) -> Machine:
        arguments = ["node", "--settings", self.site.folder / "soundfix.toml", "--name", name]
        return Machine(self.site, name, [*program, *arguments])

    def _client(self, role: str) -> Client:
        return Client(list(self.site.urls.values()), self.site.tokens[role])

    async def ask(self, name: str, line: str, body: Any = None, token: str | None = None) -> tuple[int, Any]:
        """Ask one node once. The status is 0 if there is no answer."""
        method, path = line.split()
        headers = {"Authorization": f"Bearer {token or self.site.tokens['admin']}"}
        data = json.dumps(body) if isinstance(body, dict) else body
        with contextlib.suppress(*FAILURES):
            async with self.session.request(
                method, self.site.urls[name] + path, data=data, headers=headers
            ) as answer:
                text = await answer.read()
                if answer.status == 500:
                    self.breaches.append(f"{name} answered 500 to {line}, with {self.upgraded} upgraded")
                return answer.status, json.loads(text) if answer.content_type == "application/json" else text
        return 0, None

    async def until_ready(self, *names: str) -> None:
        async with asyncio.timeout(_PATIENCE_S):
            for name in names:
                while not await is_ready(self.session, self.site.urls[name]):
                    await asyncio.sleep(_EVERY_S)

    async def stop(self, name: str) -> None:
        self.machines[name].stop()
        await asyncio.to_thread(self.machines[name].children[-1].wait)

    async def upgrade(self, name: str) -> None:
        await self.stop(name)
        self.machines[name] = self._machine(SOUNDFIX, name)
        self.machines[name].start()
        self.upgraded.add(name)
        await self.until_ready(name)

    async def send(self) -> None:
        async with self._client("device") as client:
            due: list[Report] = []
            with (self.world / "reports.jsonl").open("rb") as lines:
                for report in map(msgspec.json.Decoder(Report).decode, lines):
                    if (report.received or 0) > time.time() or len(due) == 2000:
                        refused = {each.line for each in await client.send(due)}
                        taken = (each for line, each in enumerate(due, 1) if line not in refused)
                        self.reports.update((each.array, each.boot, each.seq) for each in taken)
                        due = []
                        await asyncio.sleep(max((report.received or 0) - time.time(), 0.01))
                    due.append(msgspec.structs.replace(report, received=None))

    async def follow(self) -> None:
        async with self._client("admin") as client:
            async for news in client.follow("0"):
                if isinstance(news, Location):
                    self.lines.append(news)

    def incidents(self) -> list[str]:
        return [line.incident for line in self.lines[-200:] if line.incident]

    async def mark(self) -> None:
        """Five marks in a row go to one incident, so each node in turn has the first."""
        incident = ""
        async for number, name in _in_turn():
            incident = incident if number % 5 else self.incidents()[-1]
            replaces, note = self.old_keeps_one and name not in self.upgraded, f"mark {number}"
            body = {"verdict": "seen", "note": note}
            status, _ = await self.ask(name, f"PUT /v1/incidents/{incident}/mark", body)
            self.marks.append(Marked(incident, note, status == 200, replaces))

    async def tie(self) -> None:
        header, first, *rest = (self.world / "ties.csv").read_text().splitlines()
        async for number, name in _in_turn(10 * _EVERY_S):
            cells = dict(zip(header.split(","), first.split(","), strict=True))
            cells["accuracy_m"] = str(accuracy_m := 8 + number / 100)
            body = "\n".join([header, ",".join(cells.values()), *rest])
            status, answer = await self.ask(name, "PUT /v1/ties", body)
            if status == 200 and "version" in answer:
                self.ties[answer["version"]] = accuracy_m

    async def issue_and_revoke(self) -> None:
        """Every second token is revoked through the next node, and at once tried on the upgraded ones."""
        async for number, name in _in_turn():
            await self.ask(name, "GET /v1/calibration")
            status, issued = await self.ask(name, "POST /v1/tokens", {"role": "viewer"})
            if status == 200 and number % 2:
                self.in_force.add(issued["token"])
            elif status == 200:
                status, _ = await self.ask(self.site.after(name), f"DELETE /v1/tokens/{issued['id']}")
                if status == 204:
                    self.revoked.add(issued["token"])
                    for other in list(self.upgraded):
                        if (await self.ask(other, "GET /v1/regions", token=issued["token"]))[0] == 200:
                            self.breaches.append(f"{other} answered a token that had just been revoked")

    async def check(self, name: str) -> tuple[bytes, list[dict]]:
        """Note what a node lacks. Return its reports and marks, which every node must have alike."""
        _, reports = await self.ask(name, "GET /v1/reports")
        stored = {
            (each["array"], each["boot"], each["seq"]) for each in map(json.loads, reports.splitlines())
        }
        lacks = [f"the report {each}" for each in self.reports - stored]
        marks = (await self.ask(name, "GET /v1/marks"))[1]["marks"]
        lacks += _lost_marks(self.marks, Counter(mark["note"] for mark in marks))
        sets = (await self.ask(name, "GET /v1/ties/history"))[1]["sets"]
        kept = {each["version"]: each["ties"][0]["accuracy_m"] for each in sets if each["ties"]}
        lacks += [f"the ties of version {version}" for version, _ in self.ties.items() - kept.items()]
        for tokens, wanted, what in ((self.in_force, 200, "a token"), (self.revoked, 401, "a revocation")):
            for token in tokens:
                lacks += [what] * ((await self.ask(name, "GET /v1/regions", token=token))[0] != wanted)
        async with (
            Client([self.site.urls[name]], self.site.tokens["admin"]) as client,
            contextlib.aclosing(client.follow("0")) as feed,
        ):
            own = (news async for news in feed if isinstance(news, Location))
            lacks += [f"the line {line.cursor}" for line in self.lines if not _same(line, await anext(own))]
        self.breaches += [f"{name} lacks {each}" for each in lacks]
        return reports, sorted(marks, key=lambda mark: mark["incident"])

    def ledger_of(self, name: str) -> dict:
        with contextlib.closing(Archive(self.site.folder / name / "archive.sqlite")) as archive:
            return archive.settings()

    async def run(self, step_s: float) -> None:
        await self.until_ready(*NAMES)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(work()) for work in (self.send, self.follow)]
            async with asyncio.timeout(_PATIENCE_S):
                while not self.incidents():
                    await asyncio.sleep(_EVERY_S)
            tasks += [group.create_task(work()) for work in (self.mark, self.tie, self.issue_and_revoke)]
            for name in NAMES:
                await asyncio.sleep(step_s)
                await self.upgrade(name)
                print(f"{name} is upgraded, at {len(self.lines):,} lines", flush=True)
            await asyncio.sleep(step_s)
            for task in tasks:
                task.cancel()
        await asyncio.sleep(step_s / 2)  # for requests that were on their way
        first, *others = [await self.check(name) for name in NAMES]
        for place, what in enumerate(("reports", "marks")):
            self.breaches += [f"the nodes' {what} differ" for other in others if other[place] != first[place]]
        await asyncio.gather(*map(self.stop, NAMES))
        first, *others = map(self.ledger_of, NAMES)
        self.breaches += ["the nodes' settings differ"] * (others != [first] * len(others))


async def _in_turn(every_s: float = _EVERY_S) -> AsyncIterator[tuple[int, str]]:
    for number, name in enumerate(itertools.cycle(NAMES)):
        yield number, name
        await asyncio.sleep(every_s)


def _same(seen: Location, kept: Location) -> bool:
    """Release 0.3.0 gave no `heard_by`."""
    return seen in (kept, msgspec.structs.replace(kept, heard_by=None))


def _lost_marks(marks: list[Marked], counts: Counter[str]) -> Iterator[str]:
    for place, mark in enumerate(marks):
        replaced = any(later.replaces and later.incident == mark.incident for later in marks[place + 1 :])
        if mark.acknowledged and counts[mark.note] != 1 and not (mark.replaces and replaced):
            yield f"exactly one {mark.note}"


def found_site(old: Path, folder: Path, first_port: int) -> None:
    folder.mkdir(parents=True)
    ports, rows = itertools.count(first_port), []
    for name in NAMES:
        rows += ["[[nodes]]", f'name = "{name}"', f'dir = "{name}"']
        rows += [f"{key} = {next(ports)}" for key in _PORT_KEYS]
    (folder / "soundfix.toml").write_text("\n".join(rows))
    subprocess.run([old, "init", folder], check=True, capture_output=True)


async def upgrade_and_check(old: Path, folder: Path, step_s: float) -> Upgrade:
    async with aiohttp.ClientSession() as session:
        upgrade = Upgrade(old, folder, session)
        try:
            for machine in upgrade.machines.values():
                machine.start()
            await upgrade.run(step_s)
        finally:
            for machine in upgrade.machines.values():
                machine.kill()
    return upgrade


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("old", type=Path, help="the earlier release's `soundfix` command")
    parser.add_argument("folder", type=Path, help="a new one")
    parser.add_argument("scenario", nargs="?", default="grove")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--step", type=float, default=25.0, help="seconds between two nodes' upgrades")
    parser.add_argument("--port", type=int, default=8401, help="the first of twelve")
    args = parser.parse_args()
    old, folder = args.old.absolute(), args.folder.absolute()
    found_site(old, folder / "site", args.port)
    Load(args.scenario, _SOUND_S, 0, args.seed, _BACKLOG_S, start_s=time.time()).write_world(folder)
    done = asyncio.run(upgrade_and_check(old, folder, args.step))
    num_marks = sum(mark.acknowledged for mark in done.marks)
    print(
        f"Acknowledged: {len(done.reports):,} reports, {num_marks} marks, "
        f"{len(done.ties)} sets of ties, {len(done.in_force)} tokens, {len(done.revoked)} revocations. "
        f"Read: {len(done.lines):,} lines. {len(done.breaches)} breaches."
    )
    for breach, count in Counter(done.breaches).most_common(20):
        print(f"{count:6} {breach}")
    sys.exit(bool(done.breaches))


if __name__ == "__main__":
    main()
