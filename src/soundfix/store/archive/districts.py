"""Reads calibration by district: plans, versions, and an epoch for some of the site's ground.

A read costs only the districts and the tables that it asks for. The newest of each that was read is kept,
so reading a chain in order unpacks each block once. An epoch of an uncut site reads as a version of
district 0 under plan 0. Callers must not change what they get.
"""

import bisect
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import replace
from functools import lru_cache

import msgspec
import numpy as np
from cachetools import LRUCache

from soundfix.districts.compose import Composer, pooled_noise
from soundfix.districts.epochs import SiteEpoch
from soundfix.districts.overview import Overview, stitched_briefs
from soundfix.districts.plan import WHOLE_SITE, Plan
from soundfix.districts.version import Version
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import Calibration
from soundfix.model.tables import recast
from soundfix.store.schema.blocks import ArchiveDamaged, unpack_run
from soundfix.store.schema.district_epochs import (
    BRIEFS,
    EMPTY_TABLES,
    ROSTER,
    Chain,
    PackedVersion,
    with_tables,
)
from soundfix.store.schema.district_state import PLANS, CutEpoch, Link, Serial
from soundfix.store.schema.epochs import TABLES, cut_of, pack_calibration, pack_cut
from soundfix.store.schema.state import State
from soundfix.store.segments.epochs import key_frame_of, read_epochs
from soundfix.store.segments.reader import BlockReader
from soundfix.store.segments.versions import read_link

_KEPT_TABLE_BYTES = 192 * 2**20  # That is every table of 130 districts. Only a reader of them all fills it.
_KEPT_LINK_BYTES = (
    16 * 2**20
)  # That is several chains, each of which is followed once for each of its tables.
_KEPT_CHAINS = 256  # The largest site has half as many districts, and each of these takes 300 kB.
_POOLED_DISTRICTS = 8  # The noise laws of so many stand for a whole site's in its overview.
_KEPT_PLANS = 3  # The plan in force, the one before it, and that of an old epoch.
_KEPT_EPOCHS = 8  # The stitch of the largest site takes 0.5 MB.
_KEPT_CUTS = 256  # A page of history may have sounds of so many epochs, and each of these takes 15 kB.

_decode_version = msgspec.msgpack.Decoder(PackedVersion).decode


class DistrictReader:
    """It belongs to its archive's thread. `uncut` reads an epoch of a site that had not been cut."""

    def __init__(
        self,
        blocks: BlockReader,
        state: Callable[[], State],
        uncut: Callable[[int, tuple[str, ...]], Calibration],
    ) -> None:
        self._blocks, self._db, self._state = blocks, blocks.db, state
        self._uncut = lru_cache(1)(uncut)  # Every open map asks for the epoch in force again and again.
        self.forget()

    def forget(self) -> None:
        """Drop all that it has unpacked."""
        self._uncut.cache_clear()
        self._links: LRUCache[int, Link] = LRUCache(_KEPT_LINK_BYTES, _link_cost)
        self._tables: LRUCache[tuple[int, str], tuple[Table, Table]] = LRUCache(_KEPT_TABLE_BYTES, _cost)
        """By block and name: a table with the fields that it was stored with, and with today's."""
        self._rests: LRUCache[int, tuple[Chain[Version], Version]] = LRUCache(_KEPT_CHAINS)
        self._plans: LRUCache[int, Plan] = LRUCache(_KEPT_PLANS)
        self._cuts: LRUCache[int, CutEpoch] = LRUCache(_KEPT_CUTS)
        self._last_uncut = 0
        self._epochs: LRUCache[int, tuple[Chain[SiteEpoch], SiteEpoch]] = LRUCache(_KEPT_EPOCHS)
        self._composer, self._overview = Composer(), Overview()

    def plan(self, number: int | None = None) -> Plan:
        """Return a stored plan, or the one in force."""
        with self._db.snapshot():
            block = self._find(PLANS, None if number is None else (number, 0))
            if number and not block:
                raise ArchiveDamaged(f"plan {number} is missing")
            return self._plan_at(block)

    def plan_of(self, epoch: int) -> Plan:
        """Return the plan that a stored epoch names."""
        with self._db.snapshot():
            return self._plan_at(cut.plan_block if (cut := self.cut(epoch)) else 0)

    def version(
        self, district: int, serial: Serial | None = None, tables: tuple[str, ...] = TABLES
    ) -> Version | None:
        """Return a present district's version, by default its newest, with only these tables."""
        with self._db.snapshot():
            if block := self._find(district, serial):
                return self.version_at(block, tables)
            if district or (state := self._state()).districts.plan:
                return None
            return next(iter(self.versions(serial[1] if serial else state.stored_epoch, None, tables)), None)

    def version_at(self, block: int, tables: tuple[str, ...] = TABLES) -> Version:
        """Return the version with this block number."""
        names = [*tables, *[ROSTER] * bool(tables), *["shape_errors"] * ("placements" in tables)]
        with self._db.snapshot():
            return with_tables(
                self._rest(block), EMPTY_TABLES | {name: self.table(block, name) for name in names}
            )

    def table(self, block: int, name: str) -> Table:
        """Return one of a version's `tables_of`. While it stays the same, so does the object, as a rule."""
        if (block, name) not in self._tables:
            known, links = self.since_key_frame(block, lambda each: (each, name) in self._tables)
            found = self._tables.pop((known, name), (EMPTY_TABLES[name],) * 2)
            if run := [data for link in links if (data := _decode_version(link.data).tables.get(name))]:
                stored = unpack_run(run, found[0] if known else None)
                table = recast(stored, EMPTY_TABLES[name].dtype)
                found = table if np.can_cast(table.dtype, stored.dtype, "equiv") else stored, table
            self._tables[block, name] = found
        return self._tables[block, name][1]

    def kept(self, epoch: int) -> int:
        """Return the last stored epoch up to this number, or 0. Restores and retention leave gaps."""
        return int(self._db.select("SELECT ifnull(max(epoch), 0) FROM epochs WHERE epoch <= ?", epoch)[0][0])

    def cut(self, epoch: int) -> CutEpoch | None:
        """Return which blocks a stored epoch names, or None if the site had not been cut by then."""
        if epoch > self._last_uncut and epoch not in self._cuts:
            if cut := cut_of(self._epoch_blocks(epoch, epoch)[0]):
                self._cuts[epoch] = cut
            else:
                self._last_uncut = epoch
        return self._cuts.get(epoch)

    def site_epoch(self, number: int) -> SiteEpoch:
        """Return a stored epoch, without its versions."""
        if self.cut(number) is None:
            return SiteEpoch(number, 0, {0: (0, number)} if number else {})
        if number not in self._epochs:
            with self._db.snapshot():
                first = key_frame_of(self._db, number)
                known = max((each for each in self._epochs if first <= each < number), default=first - 1)
                blocks = [cut.data for cut in map(cut_of, self._epoch_blocks(known + 1, number)) if cut]
            chain = self._epochs.pop(known)[0] if known >= first else Chain(SiteEpoch)
            self._epochs[number] = chain, replace(chain.unpack(*blocks), number=number)
        return self._epochs[number][1]

    def versions(
        self, epoch: int, districts: Collection[int] | None = None, tables: tuple[str, ...] = TABLES
    ) -> list[Version]:
        """Return the versions that a stored epoch names, of these districts or of all, by rising district."""
        if cut := self.cut(epoch):
            named = cut.blocks.keys() if districts is None else cut.blocks.keys() & set(districts)
            return [self.version_at(cut.blocks[district], tables) for district in sorted(named)]
        if not epoch or (districts is not None and 0 not in districts):
            return []
        found = self._uncut(epoch, tables)
        count = max(len(found.arrays), found.placements["array"].max(initial=-1) + 1)
        return [Version(0, epoch, 0, np.arange(count), found)]

    def for_arrays(self, epoch: int, arrays: Ints, tables: tuple[str, ...] = TABLES) -> Calibration:
        """Return a stored epoch with only these distinct arrays. Its array i is the site's `arrays[i]`."""
        plan = self.plan_of(epoch)
        versions = self.versions(epoch, np.unique(plan.home_of(arrays)).tolist(), tables)
        return self._composer.compose(plan, self.site_epoch(epoch).stitch, versions, arrays)

    def of_districts(
        self, epoch: int, districts: Collection[int] | None, tables: tuple[str, ...] = TABLES
    ) -> Calibration:
        """Return a stored epoch with only the own arrays of these districts, in the site's numbers."""
        versions = self.versions(epoch, districts, tables)
        return self._composer.compose(self.plan_of(epoch), self.site_epoch(epoch).stitch, versions)

    def around(self, epoch: int, arrays: Ints | None, tables: tuple[str, ...] = TABLES) -> Calibration:
        """Return `of_districts` for the homes of these arrays. None stands for all."""
        return self.of_districts(epoch, self.homes(epoch, arrays), tables)

    def for_part(self, epoch: int, arrays: Ints) -> Calibration:
        """Do as `around`, but perhaps for only these arrays and the lowest-numbered of each region."""
        versions, stitch = self.versions(epoch, self.homes(epoch, arrays)), self.site_epoch(epoch).stitch
        return self._composer.compose(self.plan_of(epoch), stitch, versions, needed=arrays)

    def homes(self, epoch: int, arrays: Ints | None) -> list[int] | None:
        """Return the districts that are home to some arrays in a stored epoch. None stands for all."""
        if arrays is None or not self.cut(epoch):
            return None
        return list(map(int, np.unique(self.plan_of(epoch).home_of(arrays))))

    def overview(self, epoch: int) -> Overview:
        """Return a stored epoch in brief."""
        if epoch == self._overview.number:
            return self._overview
        if not (cut := self.cut(epoch)):
            self._overview = Overview.of(epoch, self._uncut(epoch, TABLES))
            return self._overview
        blocks, stitch = cut.blocks, self.site_epoch(epoch).stitch
        briefs = (
            (each, self.table(at, ROSTER)["array"], self.table(at, BRIEFS)) for each, at in blocks.items()
        )
        arrays = stitched_briefs(self.plan_of(epoch), stitch, briefs)
        versions = [
            self._rest(blocks[each]) for each in sorted(blocks)[:: 1 + len(blocks) // _POOLED_DISTRICTS]
        ]
        self._overview = Overview(epoch, stitch.frames, arrays, pooled_noise(versions))
        return self._overview

    def last_epoch_before(self, plan: int) -> int:
        """Return the last epoch that is kept of those that name an earlier plan than this, or 0."""

        def plan_by(number: int) -> int:
            return cut.plan if (cut := self.cut(self.kept(number))) else 0

        with self._db.snapshot():
            if (state := self._state()).districts.plan == plan:
                return self.kept(state.districts.seed_epoch)
            return self.kept(bisect.bisect_left(range(1, state.stored_epoch + 1), plan, key=plan_by))

    def key_frame(self, epoch: int) -> bytes:
        """Return a block by which a stored epoch can be stored again, under another number."""
        if cut := self.cut(epoch):
            return pack_cut(msgspec.structs.replace(cut, data=Chain(SiteEpoch).pack(self.site_epoch(epoch))))
        return pack_calibration(self._uncut(epoch, TABLES), None)

    def blocks_behind(self, blocks: Iterable[int]) -> Iterator[int]:
        """Yield these block numbers, and those that they rest on. Each block is read."""
        for block in blocks:
            yield block
            yield from (link.previous for link in self.since_key_frame(block)[1][1:])

    def since_key_frame(
        self, block: int, is_known: Callable[[int], bool] = lambda _: False
    ) -> tuple[int, list[Link]]:
        """Follow a chain back to a known block or a key frame. Return that block or 0, and later links."""
        links: list[Link] = []
        with self._db.snapshot():
            while block and not is_known(block):
                links.append(link := self._link(block))
                block = 0 if link.is_key_frame else link.previous
        return block, links[::-1]

    def _find(self, chain: int, serial: Serial | None) -> int:
        """Return the number of a chain's block with this serial, or of its newest. 0 if there is none."""
        entries = self._state().districts.chains.get(chain, ())
        if serial is None or not entries:
            return entries[-1].block if entries else 0
        block = next((each.block for each in entries if each.serial >= serial and serial[0]), 0)
        while block and (link := self._link(block)).serial > serial:
            block = link.previous
        return block if block and link.serial == serial else 0

    def _link(self, block: int) -> Link:
        if block not in self._links:
            self._links[block] = read_link(self._blocks, block)
        return self._links[block]

    def _plan_at(self, block: int) -> Plan:
        if block not in self._plans:
            self._plans[block] = Chain(Plan).unpack(self._link(block).data) if block else WHOLE_SITE
        return self._plans[block]

    def _rest(self, block: int) -> Version:
        if block not in self._rests:
            known, links = self.since_key_frame(block, self._rests.__contains__)
            chain = self._rests.pop(known)[0] if known else Chain(Version)
            self._rests[block] = chain, chain.unpack(*(_decode_version(link.data).rest for link in links))
        return self._rests[block][1]

    def _epoch_blocks(self, first: int, last: int) -> list[bytes]:
        with self._db.snapshot():
            blocks = read_epochs(self._blocks, first, last + 1)
        if len(blocks) != last - first + 1:
            raise ArchiveDamaged(f"epoch {last} is missing")
        return blocks


def _cost(tables: tuple[Table, Table]) -> int:
    return min(tables[1].nbytes + 1024, _KEPT_TABLE_BYTES)


def _link_cost(link: Link) -> int:
    return min(len(link.data), _KEPT_LINK_BYTES)
