"""The textbook feed, kept to measure the hub against: a queue and a task for each client.

It has no catching up and no limit on a queue. Each line is tried against every client's filter.
"""

import asyncio

from aiohttp import web

from soundfix.web import params
from soundfix.web.line_events import location_events


class Queues:
    def __init__(self):
        self._clients = {}

    def lines(self, lines):
        for line, event in zip(lines, location_events(lines.lines, [], "viewer"), strict=True):
            places = [(revision.x, revision.y) for revision in (*line.earlier, line.location)]
            for queue, box in self._clients.items():
                if box is None or any(box[0] <= x <= box[2] and box[1] <= y <= box[3] for x, y in places):
                    queue.put_nowait(event)

    def regions(self, regions):
        pass

    def cut_off(self):
        pass

    async def feed(self, request):
        queue, response = asyncio.Queue(), web.StreamResponse()
        self._clients[queue] = params.feed_filter(request).box
        try:
            await response.prepare(request)
            while True:
                events = [await queue.get()]
                events += [queue.get_nowait() for _ in range(queue.qsize())]
                await response.write(b"".join(events))
        finally:
            del self._clients[queue]
