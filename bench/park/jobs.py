"""The jobs that score a districted world. Each reads one district, one reel or one range of keys.

heard/D.npy   district D's reports, as the scorer needs them
sent/D.npy    their keys, sorted, like those of each stretch of time in stored/
waits/D.npy   when each of its sounds had a third report, and a location
feed/R.reel   the witness's bytes, until they are packed as R.blocks, with an index of their lines and
              a list of the tiles that need each event
"""

import hashlib
import os
import zlib
from collections import defaultdict
from dataclasses import replace
from functools import cached_property
from itertools import chain

import msgspec
import numpy as np
from numpy.lib.recfunctions import repack_fields
from scipy.sparse import csr_array

from bench.park import tails, tape
from bench.park.record import SETTLE_S, keys_of
from soundfix.simulator.districts import Districts
from soundfix.simulator.excerpts import excerpt, heard_in, roster_of
from soundfix.simulator.scoring.feed import UNKNOWN, load_feed
from soundfix.simulator.scoring.tiles import Counted, tally
from soundfix.simulator.scoring.waits import PROMISE_S

INDEX = np.dtype(
    [
        ("event", "i8"),  # a hash of its id
        ("cursor", "i8"),
        ("epoch", "i4"),
        ("solved_epoch", "i4"),
        ("frame", "u4"),  # a checksum of its name
        ("published_s", "f8"),
        ("seen_s", "f8"),
        ("position_m", "f8", 2),
        ("block", "i4"),  # where its compressed block starts in the file
        ("block_length", "i4"),
        ("offset", "i4"),  # within the block
        ("length", "i4"),
        ("tile", "i4"),  # an event is counted by the tile of its first line
    ]
)
NUM_KEY_RANGES = 64


class Citation(msgspec.Struct, array_like=True, gc=False):
    array: str


class Outline(msgspec.Struct, gc=False, kw_only=True):
    event: str
    cursor: str
    epoch: int
    solved_epoch: int = 0
    frame: str = ""
    published: float
    x: float = np.nan
    y: float = np.nan
    reports: list[Citation] = []


_decode = msgspec.json.Decoder(Outline).decode


class Worker:
    """One process's view of the site: its layout, and the record's folder."""

    current = None

    def __init__(self, stage, folder):
        self.districts, self.roster, self.folder = Districts(stage), roster_of(stage), folder

    @cached_property
    def needs(self):
        """(arrays, tiles): whether a tile must see every event that cites an array."""
        arrays = [self.districts.listeners(tile) for tile in range(self.districts.count)]
        tile = np.repeat(np.arange(len(arrays)), list(map(len, arrays)))
        return csr_array((np.ones(len(tile), np.float32), (np.concatenate(arrays), tile)))

    def hear(self, district):
        heard, stage = heard_in(self.districts, district), self.districts.stage
        scored = [name for name in heard.dtype.names if name != "array_time_s"]
        np.save(self.folder / f"heard/{district}.npy", repack_fields(heard[scored]))
        names = np.array([zlib.crc32(name.encode()) for name in stage.fleet.names])
        keys = keys_of(names[heard["array"]], heard["boot"], heard["seq"], heard["array_time_s"])
        # The slowest few may still be on the radio when the site is asked what it has stored.
        due = heard["received_s"] < stage.start_unix_s + stage.scenario.end_s + SETTLE_S - PROMISE_S
        np.save(self.folder / f"sent/{district}.npy", np.sort(keys[due]))
        np.save(self.folder / f"not_due/{district}.npy", np.sort(keys[~due]))

    def compare_keys(self, number):
        """In one range of keys, the reports that were due, not stored, stored twice, stored before they
        were due, and stored though nobody sent them."""
        low, high = (np.uint64((2**64 - 1) * each // NUM_KEY_RANGES) for each in (number, number + 1))

        def keys_in(name):
            files = (np.load(path, "r") for path in (self.folder / name).glob("*.npy"))
            parts = [keys[keys.searchsorted(low) : keys.searchsorted(high)].copy() for keys in files]
            return np.sort(np.concatenate([np.zeros(0, np.uint64), *parts]))

        sent, stored = keys_in("sent"), keys_in("stored")
        absent = stored.searchsorted(sent) == stored.searchsorted(sent, side="right")
        others = stored[sent.searchsorted(stored) == sent.searchsorted(stored, side="right")]
        early = np.isin(others, keys_in("not_due"))
        return len(sent), *map(np.count_nonzero, (absent, np.diff(stored) == 0, early, ~early))

    def index(self, reel):
        """Replaces the reel by its blocks and index, and returns its regions' states."""
        rows, cited, states, blocks, block_of = [], [], [], defaultdict(bytearray), []
        for data, seen_s, is_location in tape.read(reel):
            if not is_location:
                states.append(data + b"\n")
                continue
            line = _decode(data)
            event = int.from_bytes(hashlib.blake2b(line.event.encode(), digest_size=7).digest())
            arrays = self._cited(line)
            cited.append(arrays)
            tile = self.districts.of_array[arrays[0]] if arrays else event % self.districts.count
            numbers = event, int(line.cursor), line.epoch, line.solved_epoch, zlib.crc32(line.frame.encode())
            # A block holds one district's lines, so that a tile unpacks only its neighbours'.
            block_of.append(tile if arrays else UNKNOWN)
            block = blocks[block_of[-1]]
            rows.append(
                (*numbers, line.published, seen_s, (line.x, line.y), 0, 0, len(block), len(data), tile)
            )
            block += data
        lines, block_of = np.array(rows, INDEX), np.array(block_of)
        with reel.with_suffix(".blocks").open("wb") as file:
            for number, block in blocks.items():
                lines["block"][block_of == number] = file.tell()
                lines["block_length"][block_of == number] = file.write(zlib.compress(block, 1))
        arrays, ends = np.fromiter(chain.from_iterable(cited), np.int64), np.cumsum([0, *map(len, cited)])
        cites = csr_array((np.ones(len(arrays), np.float32), arrays, ends), (len(lines), self.needs.shape[0]))
        row, tile = (cites @ self.needs).nonzero()
        needed = np.column_stack(
            [np.append(tile, lines["tile"]), np.append(lines["event"][row], lines["event"])]
        )
        np.save(reel.with_suffix(".lines.npy"), lines)
        np.save(reel.with_suffix(".needed.npy"), np.unique(needed, axis=0).T.copy())
        reel.unlink()
        return b"".join(states)

    def _cited(self, line):
        index = self.roster.arrays.index
        return [array for each in line.reports if (array := index.get(each.array, UNKNOWN)) != UNKNOWN]

    def score(self, tile, maps, since_s, homes):
        """The tile's tally. `maps` pairs each map with the name of its frame."""
        path = self.folder / f"feed/tile-{tile}.jsonl"
        own_lines, seen_arrays = self._gather(tile, path)
        parts = []
        for district in np.unique(self.districts.of_array[seen_arrays]):
            heard = np.load(self.folder / f"heard/{district}.npy", "r")
            parts.append(heard.compress(seen_arrays[heard["array"]]))
        heard = np.concatenate(parts)
        heard = heard.take(np.argsort(heard["received_s"], kind="stable"))
        world, num_own = excerpt(self.districts, self.roster, heard, tile)
        own_reports = self.districts.of_array[heard["array"]] == tile
        del heard, parts
        feed = load_feed(path, world)
        path.unlink()
        counted = Counted(sounds=np.arange(len(world.events)) < num_own, lines=own_lines, reports=own_reports)
        np.save(self.folder / f"waits/{tile}.npy", tails.waits_of(world, feed, counted.sounds))
        maps = [replace(each, frame=feed.frames.add(frame)) for frame, each in maps]
        return tally(world, feed, maps, counted, since_s, homes)

    def _gather(self, tile, path):
        """Writes the lines that the tile needs. Returns which it counts, and the arrays that it must see."""
        reels = packed_reels(self.folder)
        needed = (np.load(reel.with_suffix(".needed.npy"), "r") for reel in reels)
        parts = [events[slice(*tiles.searchsorted([tile, tile + 1]))].copy() for tiles, events in needed]
        events = np.unique(np.concatenate([[-1], *parts]))
        listeners = set(self.districts.listeners(tile).tolist())
        counted_by, own_lines, cited = {}, [], set(listeners)
        with path.open("wb") as out:
            for event, first_tile, seen_s, data in chain.from_iterable(
                _lines_of(events, reel) for reel in reels
            ):
                own_lines.append(counted_by.setdefault(event, first_tile) == tile)
                arrays = self._cited(_decode(data))
                # Only a line that cites mostly listeners can belong to one of the tile's sounds.
                if own_lines[-1] or 2 * sum(map(listeners.__contains__, arrays)) > len(arrays):
                    cited.update(arrays)
                out.write(b'%b,"seen":%.6f}\n' % (data[:-1], seen_s))
        seen_arrays = np.zeros(len(self.districts.of_array), bool)
        seen_arrays[list(cited)] = True
        return np.array(own_lines, bool), seen_arrays


def packed_reels(folder):
    return sorted(folder.glob("feed/*.blocks"))


def _lines_of(events, reel):
    """Yield the event, tile, time seen and text of the reel's lines of these sorted events."""
    lines = np.load(reel.with_suffix(".lines.npy"), "r")
    lines = lines[events[events.searchsorted(lines["event"], side="right") - 1] == lines["event"]]
    with reel.open("rb") as file:
        spans = set(lines[["block", "block_length"]].tolist())
        blocks = {start: zlib.decompress(os.pread(file.fileno(), size, start)) for start, size in spans}
    for *known, block, offset, length in lines[
        ["event", "tile", "seen_s", "block", "offset", "length"]
    ].tolist():
        yield *known, blocks[block][offset : offset + length]


def start(stage, folder):
    # The witness shares the machine, and its times are what is measured.
    os.nice(10)
    Worker.current = Worker(stage, folder)


def do(job, item, **options):
    return job(Worker.current, item, **options)
