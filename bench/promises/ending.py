"""Reads back all that each node holds, once the load has ended."""

import asyncio
import contextlib
import itertools
import time
import zlib
from pathlib import Path

import aiohttp
import msgspec

from bench.promises import record
from bench.promises.followers import FAILURES, blocks_of
from bench.promises.site import Site

PROGRESS_S = 90.0
"""What has not happened in this long, with no fault in force, is taken never to."""
_EPOCHS_FETCHED = 100


def epochs_made(lines: list[dict], answered: set[int]) -> list[int]:
    """Return every epoch up to the feed's last, but for the numbers that a new log has jumped over.

    Cursors jump with them. An epoch within the jump was made if a look-up has named it.
    """
    epochs = set(range(1, 1 + max((line["epoch"] for line in lines), default=0)))
    for before, line in itertools.pairwise(lines):
        if int(line["cursor"]) > int(before["cursor"]) + 1:
            epochs -= set(range(before["epoch"] + 1, line["epoch"])) - answered
    return sorted(epochs)


class Reader:
    def __init__(self, site: Site, session: aiohttp.ClientSession, folder: Path) -> None:
        self._site = site
        self._session = session
        self._folder = folder

    async def call(self, node: str, call: str, body: bytes | None = None) -> bytes:
        """Return the answer of a node once it gives one, or nothing if it fails or never does."""
        method, path = call.split()
        deadline_s, url = time.monotonic() + PROGRESS_S, self._site.urls[node] + path
        while time.monotonic() < deadline_s:
            with contextlib.suppress(*FAILURES):
                async with (
                    asyncio.timeout(PROGRESS_S),
                    self._session.request(
                        method, url, data=body, headers=self._site.bearer("admin")
                    ) as answer,
                ):
                    if answer.status not in (429, 503):
                        return await answer.read() if answer.ok else b""
            await asyncio.sleep(0.2)
        return b""

    async def cursors(self) -> dict[str, int]:
        """Return the end of the feed on each node that answers."""
        names = self._site.names
        statuses = await asyncio.gather(*(self.call(name, "GET /v1/status") for name in names))
        answered = ((name, status) for name, status in zip(names, statuses, strict=True) if status)
        return {name: int(msgspec.json.decode(status)["cursor"]) for name, status in answered}

    async def save_history(self, node: str, cursor: int) -> None:
        history, page = record.History(node, cursor, []), ""
        while body := await self.call(node, f"GET /v1/events?since=0&limit=1000{page}"):
            answer = msgspec.json.decode(body)
            history.revisions += [(line["event"], line["revision"]) for line in answer["events"]]
            if not answer["next"]:
                break
            page = f"&page={answer['next']}"
        record.append(self._folder, history)

    async def save_node(self, node: str, last_cursor: int) -> None:
        (self._folder / f"reports/{node}.jsonl").write_bytes(await self.call(node, "GET /v1/reports"))
        if body := await self.call(node, "GET /v1/marks"):
            notes = [mark["note"] for mark in msgspec.json.decode(body)["marks"]]
            record.append(self._folder, record.Marks(node, notes))
        for call in ("ties", "withdrawals"):
            if body := await self.call(node, f"GET /v1/{call}"):
                record.append(self._folder, record.Edited(call, node, msgspec.json.decode(body)[call]))
        texts = await self._read_feed(node, last_cursor)
        (self._folder / f"feeds/{node}.jsonl").write_bytes(b"".join(texts))

    async def save_calibrations(self, nodes: list[str]) -> None:
        """The scorer needs each frame's first epoch, and enough others to time the cold start."""
        lines = msgspec.json.Decoder().decode_lines((self._folder / f"feeds/{nodes[0]}.jsonl").read_bytes())
        firsts = {line["frame"]: line["solved_epoch"] for line in lines[::-1] if "solved_epoch" in line}
        answers = (each.answer for each in record.read(self._folder, record.Lookup) if each.status == 200)
        epochs = epochs_made(lines, {answer["epoch"] for answer in answers if "epoch" in answer})
        some = epochs[:: 1 + len(epochs) // _EPOCHS_FETCHED]
        with (self._folder / "result/calibration.jsonl").open("wb") as file:
            for epoch in sorted({*some, *firsts.values(), *epochs[-1:]}):
                bodies = await asyncio.gather(
                    *(self.call(n, f"GET /v1/calibration?epoch={epoch}") for n in nodes)
                )
                file.write(bodies[0])
                for node, body in zip(nodes, bodies, strict=True):
                    record.append(self._folder, record.OldEpoch(node, epoch, zlib.crc32(body)))

    async def _read_feed(self, node: str, last: int) -> list[bytes]:
        texts, cursor, deadline_s = [], 0, time.monotonic() + PROGRESS_S
        while cursor < last and time.monotonic() < deadline_s:
            url, headers = f"{self._site.urls[node]}/v1/feed?after={cursor}", self._site.bearer("admin")
            with contextlib.suppress(*FAILURES):
                async with asyncio.timeout(PROGRESS_S), self._session.get(url, headers=headers) as feed:
                    async for blocks in blocks_of(feed):
                        for block in blocks:
                            if block.startswith(b"id: ") and (cursor := int(block.split()[1])) <= last:
                                texts.append(block.partition(b"\ndata: ")[2] + b"\n")
                            elif block.startswith(b": cursor "):
                                cursor = int(block.split()[2])
                        if cursor >= last:
                            break
        return texts
