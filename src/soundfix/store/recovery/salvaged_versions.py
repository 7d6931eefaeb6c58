"""The districts' share of a salvage: copies the plans and versions that can still be read."""

from msgspec.structs import replace

from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter
from soundfix.store.recovery.damaged import DamagedArchive
from soundfix.store.schema.district_state import PLANS, Districts, Entry, Link
from soundfix.store.schema.epochs import cut_of
from soundfix.store.schema.records import CALIBRATOR
from soundfix.store.schema.state import State
from soundfix.store.segments.directory import Column, Role, Series
from soundfix.store.segments.versions import add_link, decode_link


class SalvagedVersions:
    """A difference is lost with the block before it."""

    def __init__(self, writer: ArchiveWriter) -> None:
        self._writer = writer
        self._entries: dict[int, Entry] = {}
        """By block number: those that have been copied."""

    def copy(self, source: DamagedArchive) -> None:
        """Add all that an archive has. Each is dated by the end of its segment."""
        directories = [source.blocks.directory(Series.VERSIONS, sealed=sealed) for sealed in (False, True)]
        for unit, block in source.sound_blocks(Series.VERSIONS, Role.ROWS):
            holders = (each.only(each.between(unit.first, unit.stop)) for each in directories)
            stored_s = max(each.ranges(Column.STORED_S)[2].max(initial=0.0) for each in holders)
            self.add(unit.first, decode_link(block), stored_s)

    def add(self, number: int, link: Link, stored_s: float) -> None:
        """Add the next block, unless it rests on one that is lost."""
        if link.is_key_frame or link.previous in self._entries:
            self._entries[number] = Entry(link.serial, number, number)
            with self._writer.transaction() as blocks:
                add_link(
                    blocks,
                    number,
                    replace(link, previous=link.previous * (link.previous in self._entries)),
                    stored_s,
                )
            self._writer.seal_all()

    def suffice_for(self, epoch_block: bytes) -> bool:
        """Return whether all that an epoch names has been added."""
        cut = cut_of(epoch_block)
        return cut is None or self._entries.keys() >= {cut.plan_block, *cut.blocks.values()}

    def mend(self, state: State, copy: Archive, last_epoch: int) -> None:
        """If anything that the state names is lost, take its plan and versions back to the last epoch's."""
        nameable = {each.block for chain in state.districts.chains.values() for each in chain}
        if last_epoch == state.stored_epoch and self._entries.keys() >= nameable:
            return
        state.districts = Districts(last_block=state.districts.last_block)
        if cut := copy.districts.cut(last_epoch):
            chains = {
                chain: (self._entries[at],) for chain, at in (cut.blocks | {PLANS: cut.plan_block}).items()
            }
            numbers = tuple(copy.districts.plan_of(last_epoch).districts)
            seed_epoch = copy.districts.last_epoch_before(cut.plan)
            state.districts = replace(
                state.districts, plan=cut.plan, numbers=numbers, chains=chains, seed_epoch=seed_epoch
            )
        state.set_seats(CALIBRATOR, state.districts.numbers)
