"""What the ledger knows of calibration by district, and which blocks it takes. No I/O.

The plans are one *chain*, and each district's versions are another. The ledger gives every plan and version
a *block number*, from one series for all the chains, and links it to the one before it in its chain.

Invariants:
- Serials rise along a chain, and a difference rests on the block just before it.
- An epoch names only a plan and versions that are stored, and none that is older than the last epoch's.
"""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

Serial = tuple[int, int]
"""The number of a plan, and of a version or an epoch under it. The plan itself has 0 for the second."""

PLANS = -1
EPOCHS = -2
"""These two stand for a chain that is no district's."""

# An epoch comes every few seconds, and names versions that are as old. A district makes one in about as long.
_MOST_UNNAMED = 32


class Draft(msgspec.Struct, array_like=True, frozen=True):
    """A plan, a version or an epoch, as its writer gives it to the log."""

    chain: int
    """`PLANS`, `EPOCHS` or a district's number."""
    serial: Serial
    base: Serial | None
    """What it is a difference from. None for a key frame."""
    data: bytes
    districts: dict[int, Serial] = {}
    """An epoch's versions. Of a plan only the keys count, which are its districts."""
    moved: list[int] = []
    """The districts whose maps it moves. See `districts.steadiness`."""
    frames: list[str] = []
    """The names of an epoch's frames."""


class Link(msgspec.Struct, array_like=True, frozen=True):
    """A plan or a version, as the archive has it."""

    chain: int
    serial: Serial
    previous: int
    """The number of the block before it in its chain, or 0."""
    is_key_frame: bool
    data: bytes


class CutEpoch(msgspec.Struct, array_like=True, frozen=True):
    """An epoch of a site that has been cut, as the archive has it."""

    plan: int
    plan_block: int
    blocks: dict[int, int]
    """By district: the block number of its version."""
    steady_since: dict[int, int]
    """By district: the epoch in which its map last moved."""
    data: bytes


class Entry(NamedTuple):
    """One block of a chain."""

    serial: Serial
    block: int
    map_block: int
    """The last block up to this one that moved the map."""


class Districts(msgspec.Struct, frozen=True):
    """The default is the state of a site that has never been cut."""

    plan: int = 0
    """The number of the plan in force."""
    numbers: tuple[int, ...] = (0,)
    """Its districts, rising."""
    last_block: int = 0
    chains: dict[int, tuple[Entry, ...]] = {}
    """By chain: the blocks that the next epoch may name, oldest first."""
    maps: dict[int, tuple[int, int]] = {}
    """By district of the newest epoch: its version's `map_block`, and its `steady_since`."""
    last_epoch: Serial = (0, 0)
    """Of the newest epoch since the site was cut."""
    seed_epoch: int = 0
    """The last epoch of an earlier plan than that in force, from which this plan's districts start."""

    def newest(self, chain: int) -> Serial | None:
        """Return the serial of a district's newest version, if it has any."""
        return self.chains[chain][-1].serial if chain in self.chains else None

    def newest_block(self, chain: int) -> int:
        """Return the number of a chain's newest block, or 0."""
        return self.chains[chain][-1].block if chain in self.chains else 0

    def with_link(self, draft: Draft, stored_epoch: int) -> tuple["Districts", Link] | None:
        """Return the state after a plan or a version, and what to store as its `last_block`. None if void."""
        state, newest = self, self.newest(draft.chain)
        if draft.chain == PLANS:
            is_next = draft.serial == (self.plan + 1, 0)
            numbers = tuple(sorted(draft.districts))
            state = replace(self, plan=self.plan + 1, numbers=numbers, seed_epoch=stored_epoch)
        else:
            is_next = draft.chain in self.numbers and (newest or (1, -1)) < draft.serial < (self.plan + 1, -1)
        if not is_next or draft.base not in (None, newest):
            return None
        block, entries = self.last_block + 1, self.chains.get(draft.chain, ())
        entries += (
            Entry(draft.serial, block, block if draft.moved or not entries else entries[-1].map_block),
        )
        # The first is kept however many follow, since the last epoch may name it, and so may the next.
        chains = self.chains | {draft.chain: entries[:1] + entries[1:][-_MOST_UNNAMED:]}
        link = Link(draft.chain, draft.serial, self.newest_block(draft.chain), draft.base is None, draft.data)
        return replace(state, last_block=block, chains=chains), link

    def with_epoch(self, draft: Draft, stored_epoch: int) -> tuple["Districts", CutEpoch] | None:
        """Return the state after an epoch, and what to store as the next epoch. None if it is void."""
        plan, number = draft.serial
        named = self._entries_of({PLANS: (plan, 0)} | draft.districts)
        has_base = draft.base is None or draft.base == self.last_epoch == (self.last_epoch[0], stored_epoch)
        if number != stored_epoch + 1 or not has_base or len(named) != len(draft.districts) + 1:
            return None
        chains = {
            chain: entries[entries.index(named[chain]) :] if chain in named else entries
            for chain, entries in self.chains.items()
            if chain in named or chain in self.numbers
        }
        plan_block, moved = named.pop(PLANS).block, set(draft.moved if plan == self.last_epoch[0] else named)
        maps = {district: (entry.map_block, number) for district, entry in named.items()}
        for district, before in self.maps.items():
            if district in maps and district not in moved and before[0] == maps[district][0]:
                maps[district] = before
        seed_epoch = number if plan < self.plan else self.seed_epoch
        blocks = {district: entry.block for district, entry in named.items()}
        steady_since = {district: since for district, (_, since) in maps.items()}
        return (
            replace(self, chains=chains, maps=maps, last_epoch=draft.serial, seed_epoch=seed_epoch),
            CutEpoch(plan, plan_block, blocks, steady_since, draft.data),
        )

    def _entries_of(self, serials: Mapping[int, Serial]) -> dict[int, Entry]:
        return {
            chain: entry
            for chain, serial in serials.items()
            for entry in self.chains.get(chain, ())
            if entry.serial == serial
        }
