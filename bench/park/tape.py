"""A witness of a whole feed that is too fast to parse as it comes.

The bytes go to numbered reels as the node sent them, each piece after a line with the time it was seen.
"""

import contextlib
import itertools
import time

REEL_BYTES = 64 << 20  # one job's work when the reels are read
_SEEN, _DATA = b": seen ", b"data: "


def reels(folder):
    return sorted(folder.glob("*.reel"))


async def witness(site, folder, start_s=0.0):
    """Prints each node that it uses, since a slow one would spoil the whole score."""
    folder.mkdir()
    url = None
    async with site.client() as client, contextlib.aclosing(client.follow_bytes("0")) as pieces:
        for number in itertools.count():
            with (folder / f"{number:05d}.reel").open("wb") as reel:
                while reel.tell() < REEL_BYTES:
                    if isinstance(piece := await anext(pieces), bytes):
                        reel.write(b"%b%.6f\n%b" % (_SEEN, time.time(), piece))
                    if url != client.url:
                        url = client.url
                        print(f"{time.time() - start_s:.1f} s: the witness follows {url}", flush=True)


def read(reel):
    """Yield each event's data, when it was seen, and if it is a location."""
    seen_s, head = 0.0, b""
    with reel.open("rb") as file:
        for line in file:
            if line.startswith(_DATA):
                yield line[len(_DATA) : -1], seen_s, head.startswith(b"id: ")
            elif line.startswith(_SEEN):
                seen_s = float(line[len(_SEEN) :])
            head = line
