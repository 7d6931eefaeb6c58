"""Live shots at three real nodes, while they are offered far more than they can take.

    python -m bench.surge calm backlog old_backlog flood

| Surge | Its senders |
|---|---|
| `backlog` | Forty gateways whose forwarders each have a day's reports. |
| `old_backlog` | The same reports, in requests of 2,000 that go to every node at once, with no priority. |
| `flood` | 900 connections that send 50 live reports at a time. |

The last two send again the moment that they are answered or refused. Shots are sent one report to a request.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import multiprocessing
import re
import statistics
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import uvloop

from bench.idle import DAY_S, quiet_site
from soundfix.client import Client, Unreachable

NUM_ARRAYS = 800
NUM_GATEWAYS = 40
FLOOD_CONNECTIONS = 900
SOUND_S = 120.0  # of the world, for each surge
_LINE = b'{"array":"%b","boot":%d,"seq":%%d,"time":%%.6f,%b,"gateway":"gateway-%02d"}\n'
_SOUND = b'"doa":[0.6123,-0.7904,0.0187],"reliability":0.82,"kind":"other","level_db":71.3'
_HEARTBEAT = b'"kind":"heartbeat","temperature_c":11.25,"battery_percent":80.0,"battery_v":3.91'
_LENGTH = re.compile(rb"content-length: (\d+)", re.IGNORECASE)


@dataclass
class Outcome:
    waits_s: list[float]
    """From each shot's third report to its line."""
    num_delayed: int
    answers: Counter
    """The surge's reports by status. Each counts once under 200."""
    num_stored: int
    """Of the surge's reports."""
    stored_hz: float
    num_terms: int
    """How often the leader's seat changed hands."""


class Senders:
    """They run in a process of their own. `arrays` has each one's name, boot and clock error."""

    def __init__(self, urls, token, arrays, stop):
        self._urls, self._token, self._arrays, self._stop = urls, token, arrays, stop
        self._seqs, self.answers = itertools.count(10**6), Counter()

    def _bodies(self, gateway, count, is_live):
        own = self._arrays[gateway % NUM_GATEWAYS :: NUM_GATEWAYS]
        fields = _HEARTBEAT if is_live else _SOUND
        forms = [(_LINE % (name.encode(), boot, fields, gateway % 100), off_s) for name, boot, off_s in own]
        # In a backlog each array has heard a sound every 10 s since yesterday, and no other array heard it.
        times_s = iter(time.time, None) if is_live else itertools.count(time.time() - DAY_S, 10 / len(own))
        lines = zip(itertools.cycle(forms), self._seqs, times_s)
        while not self._stop.exists():
            chosen = itertools.islice(lines, count)
            yield b"".join([form % (seq, time_s + off_s) for (form, off_s), seq, time_s in chosen])

    async def backlog(self):
        async def drain(gateway):
            first = gateway % len(self._urls)
            async with Client(self._urls[first:] + self._urls[:first], self._token) as client:
                for body in self._bodies(gateway, 1000, is_live=False):
                    receipt = None
                    while receipt is None:
                        with contextlib.suppress(Unreachable):
                            receipt = await client.post(body, is_backlog=True)
                    self.answers[200] += receipt["accepted"]

        await asyncio.gather(*map(drain, range(NUM_GATEWAYS)))

    async def old_backlog(self):
        async def drain(gateway):
            for body in self._bodies(gateway, 2000, is_live=False):
                copies = [asyncio.create_task(self._insist(url, [body])) for url in self._urls]
                (first, *_), _ = await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED)
                self.answers[200] += first.result()
                for copy in copies:
                    copy.cancel()

        await asyncio.gather(*map(drain, range(NUM_GATEWAYS)))

    async def flood(self):
        urls = itertools.cycle(self._urls)
        links = [self._insist(next(urls), self._bodies(each, 50, True)) for each in range(FLOOD_CONNECTIONS)]
        self.answers[200] = sum(await asyncio.gather(*links))

    async def _insist(self, url, bodies):
        """Send each body until it is acknowledged, with no pause. Return how many reports were."""
        start = f"POST /v1/reports HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer {self._token}\r\n".encode()
        writer, num_accepted = None, 0
        try:
            for body in bodies:
                status = None
                while status != 200:
                    if writer is None or writer.is_closing():
                        reader, writer = await asyncio.open_connection(*urlsplit(url).netloc.split(":"))
                    writer.write(b"%bContent-Length: %d\r\n\r\n%b" % (start, len(body), body))
                    head = await reader.readuntil(b"\r\n\r\n")
                    status, answer = int(head[9:12]), await reader.readexactly(int(_LENGTH.search(head)[1]))
                    self.answers[status] += (status != 200) * body.count(b"\n")
                    if b"Connection: close" in head:
                        writer.close()
                num_accepted += json.loads(answer)["accepted"]
        finally:
            if writer:
                writer.close()
        return num_accepted


def _send(surge, *given):
    uvloop.run(getattr(senders := Senders(*given), surge)())
    return senders.answers


async def measure(folder, surge, num_shots):
    """Return the outcome of a surge that lasts for so many shots, once all of it is acknowledged."""
    async with quiet_site(folder, 3, NUM_ARRAYS, SOUND_S, 0) as quiet:

        async def counts():
            metrics = [await quiet.metrics(node) for node in quiet.site.nodes]
            terms = sum(each.get('terms_total{seat="leader"}', 0) for each in metrics)
            return np.array([max(each["stored_reports"] for each in metrics) - len(quiet.acks), terms], int)

        await quiet.shoot()
        before, stop, urls = await counts(), folder / "stop", [node["url"] for node in quiet.site.nodes]
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            given = surge, urls, quiet.site.token, quiet.arrays(), stop
            sending = asyncio.wrap_future(pool.submit(*((Counter,) if surge == "calm" else (_send, *given))))
            try:
                while not sending.done() and (await counts())[0] == before[0]:
                    await asyncio.sleep(0.05)
                began_s, shots = time.time(), [await quiet.shoot() for _ in range(num_shots)]
                stored_hz = (await counts() - before)[0] / (time.time() - began_s)
            finally:
                stop.touch()
            answers = await sending
        num_stored, num_terms = (await counts() - before).tolist()
    waits_s, num_delayed = [wait_s for _, wait_s in shots], sum(line["delayed"] for line, _ in shots)
    return Outcome(waits_s, num_delayed, answers, num_stored, stored_hz, num_terms)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("surges", nargs="+", choices=("calm", "backlog", "old_backlog", "flood"))
    parser.add_argument("--shots", type=int, default=10)
    arguments = parser.parse_args()
    for surge in arguments.surges:
        with tempfile.TemporaryDirectory() as scratch:
            outcome = uvloop.run(measure(Path(scratch), surge, arguments.shots))
        median_ms, worst_ms = 1e3 * statistics.median(outcome.waits_s), 1e3 * max(outcome.waits_s)
        print(
            f"{surge}: shots waited {median_ms:.0f} ms, at worst {worst_ms:.0f}; "
            f"{outcome.num_delayed} delayed; "
            f"{outcome.stored_hz:,.0f} reports/s, {outcome.num_stored:,} in all; "
            f"answers {dict(outcome.answers)}; {outcome.num_terms} new terms",
            flush=True,
        )


if __name__ == "__main__":
    main()
