"""Asks every node about whatever the feed has just said, so that a stale answer has the best chance to show.

Calls are open-loop, so a paused node wakes to questions that were put after the others had moved on.
"""

import asyncio
import contextlib
import itertools
import time
import zlib
from pathlib import Path

import aiohttp
import msgspec

from bench.promises import record
from bench.promises.followers import FAILURES, is_ready
from bench.promises.site import Site

HISTORY_REACH_S = 0.25
"""A history call asks for this long either side of an event."""
_CALLS = ("event", "history", "event", "status", "event", "regions") * 3 + ("calibration",)
_EVERY_S = 0.2
_TIMEOUT_S = 15.0
_READY_EVERY_S = 0.1
_HOLDERS_EVERY_S = 2.0
_MARK_EVERY_S = 0.5
_KEYED_EVERY, _RESEND_S = 4, 2.0
# Each call, and the roles that may make it besides the admin's.
_ACCESS = {
    "POST /v1/reports": ["device"],
    **{f"GET {path}": ["viewer"] for path in ("/v1/feed", "/v1/events", "/v1/incidents", "/v1/regions")},
    **{f"GET {path}": ["viewer"] for path in ("/metrics", "/v1/status", "/v1/nodes", "/v1/marks")},
    **{f"GET {path}": [] for path in ("/v1/reports?until=1", "/v1/calibration", "/v1/ties", "/v1/tokens")},
    "PUT /v1/ties": [],
    "POST /v1/tokens": [],
}


class Asker:
    def __init__(self, site: Site, session: aiohttp.ClientSession, folder: Path) -> None:
        self._site = site
        self._session = session
        self._folder = folder
        self._newest: dict = {}
        self.latest_sound_s = 0.0

    def hear(self, block: bytes, seen_s: float) -> None:
        """Take a block of the feed."""
        text = block.partition(b"data: ")[2]
        if block.startswith(b"id: "):
            self._newest = msgspec.json.decode(text)
            self.latest_sound_s = max(self.latest_sound_s, self._newest.get("time", 0))
        else:
            with (self._folder / "result/regions.jsonl").open("ab") as file:
                file.write(text + b"\n")

    def cited(self) -> list:
        return self._newest.get("reports", [])

    async def run(self, searches: bool) -> None:
        """Ask until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch_holders())
            tasks.create_task(self._mark_in_turn(tasks))
            for node in self._site.names:
                tasks.create_task(self._watch_readiness(node))
                if searches:
                    tasks.create_task(self._search(node))
            for call in itertools.cycle(_CALLS):
                for node in self._site.names:
                    await asyncio.sleep(_EVERY_S / len(self._site.names))
                    if call not in ("event", "history") or "time" in self._newest:
                        tasks.create_task(self._ask(call, node, self._newest))

    async def _ask(self, call: str, node: str, line: dict) -> None:
        lookup = record.Lookup(call, line.get("event", ""), node, time.time(), 0.0, record.NO_ANSWER, {})
        path, query = f"/v1/{call}", {}
        if call == "event":
            path = f"/v1/events/{lookup.subject}"
        elif call == "history":
            since_s, until_s = line["time"] - HISTORY_REACH_S, line["time"] + HISTORY_REACH_S
            path, query = "/v1/events", {"since": since_s, "until": until_s, "limit": 1000}
        url, headers = self._site.urls[node] + path, self._site.bearer("admin")
        with contextlib.suppress(*FAILURES):
            async with (
                asyncio.timeout(_TIMEOUT_S),
                self._session.get(url, params=query, headers=headers) as answer,
            ):
                body = await answer.read()
                lookup.status, lookup.answer = answer.status, query | _digest(call, body) if answer.ok else {}
        lookup.end_s = time.time()
        record.append(self._folder, lookup)

    async def _mark_in_turn(self, tasks: asyncio.TaskGroup) -> None:
        for number, node in enumerate(itertools.cycle(self._site.names)):
            await asyncio.sleep(_MARK_EVERY_S)
            if incident := self._newest.get("incident"):
                # Some have a key, and are sent to the next node too, after later marks.
                key = {"Idempotency-Key": f"{number:016}"} if number % _KEYED_EVERY == 0 else {}
                for turn in range(1 + bool(key)):
                    marking = record.Marking(f"mark {number}", self._site.after(node, turn), record.NO_ANSWER)
                    tasks.create_task(self._mark(incident, marking, key, turn * _RESEND_S))

    async def _mark(self, incident: str, marking: record.Marking, key: dict[str, str], wait_s: float) -> None:
        await asyncio.sleep(wait_s)
        url = f"{self._site.urls[marking.node]}/v1/incidents/{incident}/mark"
        body, headers = {"verdict": "seen", "note": marking.note}, self._site.bearer("viewer") | key
        with contextlib.suppress(*FAILURES):
            async with (
                asyncio.timeout(_TIMEOUT_S),
                self._session.put(url, json=body, headers=headers) as answer,
            ):
                marking.status = answer.status
        record.append(self._folder, marking)

    async def _search(self, node: str) -> None:
        """Read a long page of history every second, so that the node moves its searches to a process."""
        url, headers = f"{self._site.urls[node]}/v1/events?since=0&limit=1000", self._site.bearer("viewer")
        while True:
            with contextlib.suppress(*FAILURES):
                async with asyncio.timeout(_TIMEOUT_S), self._session.get(url, headers=headers) as answer:
                    await answer.read()
            await asyncio.sleep(1)

    async def _watch_readiness(self, node: str) -> None:
        was_ready = None
        while True:
            if (ready := await is_ready(self._session, self._site.urls[node])) != was_ready:
                record.append(self._folder, record.Readiness(node, time.time(), ready))
            was_ready = ready
            await asyncio.sleep(_READY_EVERY_S)

    async def _watch_holders(self) -> None:
        while True:
            by_role = await asyncio.to_thread(self._site.holders)
            seats = await asyncio.to_thread(self._site.seats)
            record.append(self._folder, record.Holders(time.time(), by_role, seats))
            await asyncio.sleep(_HOLDERS_EVERY_S)

    async def try_tokens(self, site: Site) -> None:
        """Make each call with each role's token, a made-up one, and one that was just revoked."""
        url, admin = f"{site.urls[site.names[0]]}/v1/tokens", site.bearer("admin")
        async with self._session.post(url, json={"role": "admin", "label": "check"}, headers=admin) as answer:
            issued = await answer.json()
        async with self._session.delete(f"{url}/{issued['id']}", headers=admin) as answer:
            answer.raise_for_status()
        tokens = site.tokens | {"revoked": issued["token"], "made-up": "0" * len(issued["token"])}
        for node, (call, roles), role in itertools.product(site.names[::-1], _ACCESS.items(), tokens):
            method, path = call.split()
            if role == "admin" and method != "GET":
                continue
            headers = {"Authorization": f"Bearer {tokens[role]}"}
            async with self._session.request(method, site.urls[node] + path, headers=headers) as answer:
                allowed = role in ("admin", *roles)
                record.append(self._folder, record.Access(call, role, node, answer.status, allowed))


def _digest(call: str, body: bytes) -> dict:
    if call == "calibration":
        first = body.partition(b"\n")[0]
        epoch = msgspec.json.decode(first)["epoch"] if first else 0
        return {"epoch": epoch, "crc": zlib.crc32(body), "placed": body.count(b'"x":')}
    answer = msgspec.json.decode(body)
    if call == "history":
        return {"revisions": {line["event"]: line["revision"] for line in answer["events"]}}
    return {key: answer[key] for key in ("epoch", "cursor")} if call == "status" else answer
